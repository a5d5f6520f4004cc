tessera_module(store USES ports LIBS absl::btree)
tessera_optimize_at_link(store)
