tessera_test(json USES json)
