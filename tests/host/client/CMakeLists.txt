tessera_test(client USES client)
