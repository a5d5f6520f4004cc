# A measuring tool, not a test.
add_executable(storage_speed main.cpp)
target_link_libraries(storage_speed PRIVATE tessera_storage fmt::fmt)
