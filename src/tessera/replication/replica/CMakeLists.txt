tessera_module(replica USES pace replies transfers)
