tessera_module(state USES ports LIBS absl::btree absl::flat_hash_map absl::function_ref)
tessera_optimize_at_link(state)
