tessera_test(reader USES reader)
