find_library(CSV_LIBRARY csv REQUIRED)
tessera_module(manifest USES api
               PRIVATE_LIBS ${CSV_LIBRARY} absl::flat_hash_map absl::strings fmt::fmt)
