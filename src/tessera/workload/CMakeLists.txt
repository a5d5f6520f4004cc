find_package(tomlplusplus REQUIRED)
tessera_module(workload USES base PRIVATE_LIBS tomlplusplus::tomlplusplus fmt::fmt)
