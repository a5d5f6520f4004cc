add_executable(library_speed library_speed.cpp)
target_link_libraries(library_speed PRIVATE tessera_client tessera_manifest fmt::fmt)
