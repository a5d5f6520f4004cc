find_package(tomlplusplus REQUIRED)
tessera_module(workload USES base wire PRIVATE_LIBS tomlplusplus::tomlplusplus fmt::fmt)
