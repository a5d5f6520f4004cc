find_package(tomlplusplus REQUIRED)
tessera_module(config USES os ports PRIVATE_LIBS tomlplusplus::tomlplusplus OpenSSL::Crypto fmt::fmt absl::strings)
