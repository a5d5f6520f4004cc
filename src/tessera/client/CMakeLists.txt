tessera_module(client USES api channel net PRIVATE_LIBS Threads::Threads fmt::fmt)
