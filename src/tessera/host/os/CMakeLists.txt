tessera_module(os USES base)
