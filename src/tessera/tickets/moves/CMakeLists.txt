tessera_module(moves USES inventory results LIBS absl::btree absl::flat_hash_map
  PRIVATE_LIBS fmt::fmt)
