tessera_module(check USES wire LIBS absl::flat_hash_map fmt::fmt Threads::Threads)
