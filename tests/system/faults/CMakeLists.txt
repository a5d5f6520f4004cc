# Each test runs at least five replicas and a load, against deadlines.
tessera_test(faults USES audit bench cluster json server storage PROPERTIES PROCESSORS 8)
add_dependencies(faults_test tessera)
target_compile_definitions(faults_test PRIVATE TESSERA_PROGRAM="$<TARGET_FILE:tessera>")
