# These run up to ten replicas and a load, which must get something done in a fixed time.
tessera_test(bench USES bench cluster http net PROPERTIES PROCESSORS 8 COST 50 LABELS loaded)
add_dependencies(bench_test tessera)
target_compile_definitions(bench_test PRIVATE TESSERA_PROGRAM="$<TARGET_FILE:tessera>"
                                              WORKLOADS="${PROJECT_SOURCE_DIR}/workloads")
