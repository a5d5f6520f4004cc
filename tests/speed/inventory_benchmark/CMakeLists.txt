find_package(benchmark REQUIRED)
add_executable(inventory_benchmark inventory_benchmark.cpp)
target_compile_definitions(inventory_benchmark PRIVATE BOOST_CHRONO_HEADER_ONLY)
target_link_libraries(inventory_benchmark PRIVATE tessera_cli tessera_service tessera_rocks
                      benchmark::benchmark)
