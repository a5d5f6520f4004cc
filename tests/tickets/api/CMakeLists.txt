tessera_test(api USES api)
