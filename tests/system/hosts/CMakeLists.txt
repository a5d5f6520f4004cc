# Each test runs five replicas and a load, against deadlines, on a network of its own.
tessera_test(hosts USES bench cluster server PROPERTIES PROCESSORS 8 COST 50 LABELS loaded)
target_sources(hosts_test PRIVATE ../faults/load.cpp ../faults/rig.cpp)

# Other programs load it too, so it must not need a sanitizer's runtime.
add_library(small_buffers MODULE small_buffers/preload.cpp)
target_compile_options(small_buffers PRIVATE -fno-sanitize=all)
set_target_properties(small_buffers PROPERTIES LINK_OPTIONS "")

add_dependencies(hosts_test tessera small_buffers)
target_compile_definitions(hosts_test PRIVATE TESSERA_PROGRAM="$<TARGET_FILE:tessera>"
                           SMALL_BUFFERS="$<TARGET_FILE:small_buffers>")
