find_package(RocksDB REQUIRED)
tessera_module(rocks USES store PRIVATE_LIBS RocksDB::rocksdb-shared)
