find_package(tomlplusplus REQUIRED)
tessera_module(config USES ports PRIVATE_LIBS tomlplusplus::tomlplusplus OpenSSL::Crypto fmt::fmt absl::strings)
