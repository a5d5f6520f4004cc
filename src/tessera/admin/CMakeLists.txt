tessera_module(admin USES net PRIVATE_LIBS fmt::fmt)
