tessera_module(store USES ports LIBS absl::btree)
