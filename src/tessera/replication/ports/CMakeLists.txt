tessera_module(ports USES wire)
