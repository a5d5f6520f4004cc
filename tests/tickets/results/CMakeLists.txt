tessera_test(results USES results)
