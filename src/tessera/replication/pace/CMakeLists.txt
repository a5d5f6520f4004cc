tessera_module(pace USES consensus)
