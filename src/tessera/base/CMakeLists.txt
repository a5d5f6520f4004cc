tessera_module(base LIBS Boost::headers absl::inlined_vector
               PRIVATE_LIBS OpenSSL::Crypto PkgConfig::xxhash)
