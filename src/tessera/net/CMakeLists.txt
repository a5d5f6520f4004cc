tessera_module(net USES config LIBS absl::flat_hash_map absl::function_ref
               PRIVATE_LIBS OpenSSL::Crypto)
