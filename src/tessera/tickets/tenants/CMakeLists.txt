tessera_module(tenants USES inventory results LIBS absl::btree absl::flat_hash_map)
tessera_optimize_at_link(tenants)
if(TESSERA_SANITIZE)
  # Turns [[gnu::flatten]] off, as in the inventory.
  set_property(DIRECTORY APPEND PROPERTY COMPILE_DEFINITIONS flatten=hot)
endif()
