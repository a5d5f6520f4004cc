tessera_module(admin USES api net replica PRIVATE_LIBS fmt::fmt)
