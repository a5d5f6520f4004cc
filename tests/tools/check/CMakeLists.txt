tessera_test(check USES check service)
