tessera_module(backup USES admin client cluster rocks service storage
               PRIVATE_LIBS fmt::fmt PkgConfig::sodium)
