tessera_module(admin USES api net recovery replica succession PRIVATE_LIBS absl::time fmt::fmt)
