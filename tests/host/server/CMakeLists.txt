find_package(spdlog REQUIRED)
tessera_test(server USES client cluster json server LIBS spdlog::spdlog PROPERTIES PROCESSORS 2)
target_compile_definitions(server_test PRIVATE TESSERA_PROGRAM="$<TARGET_FILE:tessera>")
add_dependencies(server_test tessera)
