tessera_test(workload USES workload LIBS PkgConfig::zstd)
target_compile_definitions(workload_test PRIVATE WORKLOADS="${PROJECT_SOURCE_DIR}/workloads")
