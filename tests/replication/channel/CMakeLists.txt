tessera_test(channel USES channel)
