pkg_check_modules(rocksdb REQUIRED IMPORTED_TARGET GLOBAL rocksdb)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
tessera_module(rocks USES os state
               PRIVATE_LIBS absl::flat_hash_map PkgConfig::isal PkgConfig::rocksdb PkgConfig::xxhash)
