tessera_test(moves USES client cluster json moves PROPERTIES PROCESSORS 4 ${TESSERA_WARM_REPLICAS})
target_compile_definitions(moves_test PRIVATE TESSERA_PROGRAM="$<TARGET_FILE:tessera>")
add_dependencies(moves_test tessera)
