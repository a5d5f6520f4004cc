tessera_module(cluster USES admin storage PRIVATE_LIBS Threads::Threads fmt::fmt absl::strings)
