tessera_module(admin USES net replica PRIVATE_LIBS fmt::fmt)
