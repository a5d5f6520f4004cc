tessera_test(rocks USES rocks LIBS PkgConfig::rocksdb)

add_executable(rocks_victim victim/main.cpp)
target_include_directories(rocks_victim PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rocks_victim PRIVATE tessera_rocks)
add_dependencies(rocks_test rocks_victim)
target_compile_definitions(rocks_test PRIVATE VICTIM_PATH="$<TARGET_FILE:rocks_victim>")
