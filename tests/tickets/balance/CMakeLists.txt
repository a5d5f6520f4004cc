tessera_test(balance USES balance)
