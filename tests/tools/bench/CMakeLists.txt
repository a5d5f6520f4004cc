tessera_test(bench USES bench cluster http net PROPERTIES PROCESSORS 2)
add_dependencies(bench_test tessera)
target_compile_definitions(bench_test PRIVATE TESSERA_PROGRAM="$<TARGET_FILE:tessera>"
                                              WORKLOADS="${PROJECT_SOURCE_DIR}/workloads")
