tessera_module(audit USES api config json PRIVATE_LIBS absl::strings fmt::fmt)
