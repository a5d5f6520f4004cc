tessera_test(manifest USES manifest LIBS absl::strings)
