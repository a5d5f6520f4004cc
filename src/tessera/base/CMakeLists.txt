tessera_module(base LIBS Boost::headers absl::inlined_vector PRIVATE_LIBS PkgConfig::xxhash)
