tessera_module(admin USES api net replica succession PRIVATE_LIBS fmt::fmt)
