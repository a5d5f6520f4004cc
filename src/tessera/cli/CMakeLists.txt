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

add_executable(tessera main.cpp)
target_link_libraries(tessera PRIVATE tessera_cli)
target_compile_definitions(tessera PRIVATE TESSERA_VERSION="${PROJECT_VERSION}")
