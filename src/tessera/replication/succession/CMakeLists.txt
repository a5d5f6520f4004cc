tessera_module(succession USES replica PRIVATE_LIBS fmt::fmt)
