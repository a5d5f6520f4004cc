find_package(CLI11 REQUIRED)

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
    fmt::fmt)

if(NOT TESSERA_SANITIZE)
  find_package(mimalloc REQUIRED)
  target_link_libraries(tessera_cli PRIVATE mimalloc)
  target_compile_definitions(tessera_cli PRIVATE TESSERA_MIMALLOC)
endif()

add_executable(tessera main.cpp)
target_link_libraries(tessera PRIVATE tessera_cli)
target_compile_definitions(tessera PRIVATE TESSERA_VERSION="${PROJECT_VERSION}")
