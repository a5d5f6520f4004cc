find_package(Boost 1.81 REQUIRED COMPONENTS json GLOBAL)
find_package(RapidJSON REQUIRED)  # It has only headers.
find_package(simdjson 3 REQUIRED GLOBAL)

tessera_module(json USES api compare LIBS Boost::json
  PRIVATE_LIBS absl::strings absl::time fmt::fmt simdjson::simdjson)
tessera_optimize_at_link(json)
