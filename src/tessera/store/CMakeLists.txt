tessera_module(store USES ports LIBS PRIVATE_LIBS absl::flat_hash_map)
