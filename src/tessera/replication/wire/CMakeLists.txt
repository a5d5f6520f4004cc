tessera_module(wire USES base PRIVATE_LIBS PkgConfig::zstd)
