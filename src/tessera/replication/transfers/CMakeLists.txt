tessera_module(transfers USES consensus)
