include(${PROJECT_SOURCE_DIR}/cmake/IpsecMb.cmake)
tessera_module(net USES config LIBS absl::flat_hash_map absl::function_ref absl::any_invocable
               PRIVATE_LIBS ${ipsec_mb} OpenSSL::Crypto fmt::fmt Threads::Threads)
