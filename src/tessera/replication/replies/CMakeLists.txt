tessera_module(replies USES consensus)
