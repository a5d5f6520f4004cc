tessera_test(net USES net LIBS OpenSSL::Crypto)
