find_library(CSV_LIBRARY csv REQUIRED)
tessera_module(manifest USES api compare
               PRIVATE_LIBS ${CSV_LIBRARY} PkgConfig::icu absl::flat_hash_map absl::strings fmt::fmt)
