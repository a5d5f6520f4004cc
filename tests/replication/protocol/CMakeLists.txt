tessera_test(protocol USES replica)
