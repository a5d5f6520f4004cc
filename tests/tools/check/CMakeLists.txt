tessera_test(check USES check cluster service LONG "Agreement.*")
