tessera_test(service USES service rocks)

# Not a test: it prints figures. See docs/state.md.
add_executable(service_speed speed/main.cpp)
target_include_directories(service_speed PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(service_speed PRIVATE tessera_cli fmt::fmt Threads::Threads)

# Nor is this. See docs/waiting-list.md. It asks the allocator, which sanitizers replace.
if(NOT TESSERA_SANITIZE)
  find_package(mimalloc REQUIRED)
  add_executable(list_speed list_speed/main.cpp)
  target_include_directories(list_speed PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(list_speed PRIVATE tessera_cli mimalloc fmt::fmt Threads::Threads)
endif()
