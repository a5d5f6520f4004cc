find_package(rapidcheck REQUIRED)
tessera_test(inventory USES inventory LIBS rapidcheck)
