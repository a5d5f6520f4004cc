tessera_test(service USES service rocks)

# Not a test: it prints figures. See docs/state.md.
add_executable(service_speed speed/main.cpp)
target_include_directories(service_speed PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(service_speed PRIVATE tessera_cli fmt::fmt Threads::Threads)
