tessera_test(storage USES storage)
