tessera_module(balance USES api)
