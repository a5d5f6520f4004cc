find_package(rapidcheck REQUIRED)
tessera_test(inventory USES tenants LIBS rapidcheck)
