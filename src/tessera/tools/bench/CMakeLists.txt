find_package(Boost 1.81 REQUIRED COMPONENTS json)
tessera_module(bench USES admin api check client cluster config http json net workload
               LIBS Boost::json absl::flat_hash_map fmt::fmt
               PRIVATE_LIBS absl::strings OpenSSL::Crypto)
