find_package(Boost 1.81 REQUIRED COMPONENTS url GLOBAL)

tessera_module(http USES net os PRIVATE_LIBS Boost::url OpenSSL::SSL Threads::Threads fmt::fmt)
