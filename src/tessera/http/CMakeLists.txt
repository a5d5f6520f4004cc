tessera_module(http USES os PRIVATE_LIBS OpenSSL::SSL Threads::Threads fmt::fmt)
