find_package(spdlog REQUIRED)
tessera_module(server USES admin balance client holding http reader replica rocks service storage
               PRIVATE_LIBS PkgConfig::sodium spdlog::spdlog Threads::Threads)
