tessera_module(moves USES balance tenants LIBS absl::btree absl::flat_hash_map
  PRIVATE_LIBS fmt::fmt)
