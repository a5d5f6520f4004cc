tessera_module(http USES base PRIVATE_LIBS OpenSSL::SSL Threads::Threads fmt::fmt)
