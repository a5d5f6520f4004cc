find_package(spdlog REQUIRED)
tessera_module(server USES admin balance client http replica rocks service storage
               PRIVATE_LIBS spdlog::spdlog Threads::Threads)
