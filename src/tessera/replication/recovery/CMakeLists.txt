tessera_module(recovery USES replica PRIVATE_LIBS fmt::fmt)
