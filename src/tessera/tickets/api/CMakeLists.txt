tessera_module(api USES base wire PRIVATE_LIBS PkgConfig::zstd absl::flat_hash_map absl::flat_hash_set fmt::fmt)
