tessera_test(backup USES backup cluster json PROPERTIES PROCESSORS 4 ${TESSERA_WARM_REPLICAS})
target_compile_definitions(backup_test PRIVATE TESSERA_PROGRAM="$<TARGET_FILE:tessera>")
add_dependencies(backup_test tessera)
