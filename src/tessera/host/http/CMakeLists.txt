find_package(Boost 1.81 REQUIRED COMPONENTS url GLOBAL)
pkg_check_modules(http_libraries REQUIRED IMPORTED_TARGET GLOBAL libevent_core>=2.1.12
                  libnghttp2>=1.52)

tessera_module(http
  USES net os
  PRIVATE_LIBS Boost::url OpenSSL::SSL PkgConfig::http_libraries Threads::Threads
               absl::flat_hash_map fmt::fmt)
tessera_optimize_at_link(http)
