tessera_module(state USES ports LIBS absl::btree)
tessera_optimize_at_link(state)
