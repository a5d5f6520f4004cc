# Each test runs at least five replicas and a load, against deadlines. Under a sanitizer a replica
# takes most of a core, so a test with more than one group would starve any other, and those that
# need every call answered cannot share the processors.
tessera_test(faults USES audit bench cluster json server storage
             ALONE "Operations.AllTwentyFive*:Operations.AnAddedGroup*:Operations.ARolling*:Replier.*"
             PROPERTIES PROCESSORS 8 COST 50 LABELS loaded)
add_dependencies(faults_test tessera)
target_compile_definitions(faults_test PRIVATE TESSERA_PROGRAM="$<TARGET_FILE:tessera>")
