tessera_module(service USES moves)
tessera_optimize_at_link(service)
