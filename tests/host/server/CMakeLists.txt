tessera_test(server USES client cluster json server PROPERTIES PROCESSORS 2)
target_compile_definitions(server_test PRIVATE TESSERA_PROGRAM="$<TARGET_FILE:tessera>")
add_dependencies(server_test tessera)
