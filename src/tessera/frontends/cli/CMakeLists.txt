find_package(CLI11 REQUIRED)
find_package(spdlog REQUIRED)

tessera_module(cli
  USES
    audit
    backup
    bench
    cluster
    config
    gateway
    json
    server
    workload
    client
    manifest
  LIBS
    absl::strings
    absl::time
    CLI11::CLI11
    fmt::fmt
  PRIVATE_LIBS
    spdlog::spdlog)
# As one unit, it would be the last of the build to finish.
set_target_properties(tessera_cli PROPERTIES UNITY_BUILD_BATCH_SIZE 12)

if(NOT TESSERA_SANITIZE)
  find_package(mimalloc REQUIRED)
  target_link_libraries(tessera_cli PRIVATE mimalloc)
  target_compile_definitions(tessera_cli PRIVATE TESSERA_MIMALLOC)
endif()

set(build_name ${CMAKE_CURRENT_BINARY_DIR}/build_name.cpp)
add_custom_target(name_the_build
  COMMAND ${CMAKE_COMMAND} -DVERSION=${PROJECT_VERSION} -DSOURCE=${PROJECT_SOURCE_DIR}
          -DOUTPUT=${build_name} -P ${PROJECT_SOURCE_DIR}/cmake/BuildName.cmake
  BYPRODUCTS ${build_name}
  COMMENT "Naming the build")

add_executable(tessera main.cpp ${build_name})
set_target_properties(tessera PROPERTIES UNITY_BUILD OFF) # A commit recompiles only its name.
add_dependencies(tessera name_the_build)
target_link_libraries(tessera PRIVATE tessera_cli)
