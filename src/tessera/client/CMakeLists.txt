tessera_module(client USES api channel net PRIVATE_LIBS OpenSSL::Crypto Threads::Threads fmt::fmt)
