find_program(TESSERA_TAR tar REQUIRED)
# A recovery writes the proofs of a cluster, whose ID the other tests of that release share.
tessera_test(old_data USES client cluster json storage ALONE "*/WithoutEndBlock.*" PROPERTIES PROCESSORS 2)
add_executable(old_data_writer writer/main.cpp)
target_include_directories(old_data_writer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(old_data_writer PRIVATE tessera_client tessera_cluster tessera_json
  tessera_storage GTest::gtest)

foreach(target old_data_test old_data_writer)
  add_dependencies(${target} tessera)
  target_compile_definitions(${target} PRIVATE TESSERA_PROGRAM="$<TARGET_FILE:tessera>"
    TAR_PROGRAM="${TESSERA_TAR}" RELEASES="${CMAKE_CURRENT_SOURCE_DIR}/releases")
endforeach()
