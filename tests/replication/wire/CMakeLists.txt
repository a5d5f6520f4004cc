tessera_test(wire USES wire)
