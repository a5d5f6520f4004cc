tessera_module(consensus USES bodies)
