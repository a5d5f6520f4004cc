find_package(Boost 1.81 REQUIRED COMPONENTS json GLOBAL)

tessera_module(json USES api compare LIBS Boost::json PRIVATE_LIBS absl::strings absl::time fmt::fmt)
