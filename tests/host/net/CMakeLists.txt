tessera_test(net USES net)
