tessera_test(store USES store rocks)
