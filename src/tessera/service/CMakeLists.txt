tessera_module(service USES inventory results)
tessera_optimize_at_link(service)
