tessera_test(state USES state rocks)
