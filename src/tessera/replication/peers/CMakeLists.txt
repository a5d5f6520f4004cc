tessera_module(peers USES ports)
