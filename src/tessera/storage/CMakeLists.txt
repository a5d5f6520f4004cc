tessera_module(storage USES ports PRIVATE_LIBS fmt::fmt Threads::Threads)
