pkg_check_modules(rocksdb REQUIRED IMPORTED_TARGET GLOBAL rocksdb)
tessera_module(rocks USES os state PRIVATE_LIBS absl::flat_hash_map PkgConfig::rocksdb PkgConfig::xxhash)
