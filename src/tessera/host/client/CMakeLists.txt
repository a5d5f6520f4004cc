tessera_module(client USES api net routing PRIVATE_LIBS Threads::Threads fmt::fmt)
