tessera_test(config USES config)
