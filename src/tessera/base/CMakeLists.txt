include(${PROJECT_SOURCE_DIR}/cmake/IpsecMb.cmake)
tessera_module(base LIBS Boost::headers absl::inlined_vector
               PRIVATE_LIBS ${ipsec_mb} OpenSSL::Crypto PkgConfig::xxhash)
# An object of its own, because the simulator links another check_failed() in its place.
set_source_files_properties(check.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
