tessera_module(reader USES bodies net PRIVATE_LIBS Threads::Threads)
