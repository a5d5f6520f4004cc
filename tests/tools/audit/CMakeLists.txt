tessera_test(audit USES audit)
