tessera_test(manifest USES manifest)
