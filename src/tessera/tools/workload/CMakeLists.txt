find_package(tomlplusplus REQUIRED)
tessera_module(workload USES api base wire PRIVATE_LIBS tomlplusplus::tomlplusplus fmt::fmt)
