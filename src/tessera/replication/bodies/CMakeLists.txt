tessera_module(bodies USES peers LIBS absl::btree absl::flat_hash_map absl::function_ref)
