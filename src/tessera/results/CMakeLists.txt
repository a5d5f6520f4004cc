tessera_module(results USES store LIBS absl::flat_hash_map absl::function_ref)
tessera_optimize_at_link(results)
