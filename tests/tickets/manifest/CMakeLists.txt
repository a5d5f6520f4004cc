tessera_test(manifest USES manifest LIBS absl::strings PkgConfig::icu fmt::fmt)
