tessera_test(sale_cli USES cluster json PROPERTIES PROCESSORS 2 ${TESSERA_WARM_REPLICAS})
add_dependencies(sale_cli_test tessera)
target_compile_definitions(sale_cli_test PRIVATE TESSERA_PROGRAM="$<TARGET_FILE:tessera>"
                                                 TESSERA_EXAMPLES="${PROJECT_SOURCE_DIR}/examples")
