tessera_module(base LIBS Boost::headers absl::inlined_vector
               PRIVATE_LIBS OpenSSL::Crypto PkgConfig::xxhash)
# An object of its own, because the simulator links another check_failed() in its place.
set_source_files_properties(check.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
