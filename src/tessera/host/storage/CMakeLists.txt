tessera_module(storage USES os ports PRIVATE_LIBS fmt::fmt Threads::Threads)
