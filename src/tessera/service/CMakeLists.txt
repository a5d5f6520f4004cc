tessera_module(service USES inventory results)
