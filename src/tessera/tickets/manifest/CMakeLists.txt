find_library(CSV_LIBRARY csv REQUIRED)
pkg_check_modules(icu REQUIRED IMPORTED_TARGET GLOBAL icu-uc)
tessera_module(manifest USES api
               PRIVATE_LIBS ${CSV_LIBRARY} PkgConfig::icu absl::flat_hash_map absl::strings fmt::fmt)
