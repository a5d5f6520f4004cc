tessera_module(channel USES ports LIBS absl::btree)
