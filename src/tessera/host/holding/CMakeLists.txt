tessera_module(holding USES recovery storage PRIVATE_LIBS fmt::fmt)
