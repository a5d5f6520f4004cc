tessera_module(net USES config LIBS absl::flat_hash_map absl::function_ref absl::any_invocable
               PRIVATE_LIBS OpenSSL::Crypto fmt::fmt Threads::Threads)
