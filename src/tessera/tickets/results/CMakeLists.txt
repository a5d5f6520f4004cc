pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)
tessera_module(results USES state LIBS absl::flat_hash_map absl::function_ref
               PRIVATE_LIBS PkgConfig::sodium)
tessera_optimize_at_link(results)
