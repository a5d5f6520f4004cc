pkg_check_modules(rocksdb REQUIRED IMPORTED_TARGET rocksdb)
# Its package file asks for an older standard than ours.
set_target_properties(PkgConfig::rocksdb PROPERTIES INTERFACE_COMPILE_OPTIONS "")
tessera_module(rocks USES store PRIVATE_LIBS PkgConfig::rocksdb)
