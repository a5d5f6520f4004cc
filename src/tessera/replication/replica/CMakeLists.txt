tessera_module(replica USES replies transfers)
