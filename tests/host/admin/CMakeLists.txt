tessera_test(admin USES admin)
