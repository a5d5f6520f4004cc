tessera_module(routing USES api channel LIBS absl::btree absl::flat_hash_map absl::flat_hash_set)
