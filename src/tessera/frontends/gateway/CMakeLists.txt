find_package(spdlog REQUIRED)
find_package(ZLIB REQUIRED GLOBAL)

tessera_module(gateway
  USES admin api client config http json manifest
  PRIVATE_LIBS Boost::url OpenSSL::Crypto ZLIB::ZLIB absl::strings fmt::fmt spdlog::spdlog)

# The page and the OpenAPI file are part of the program.
file(GLOB assets CONFIGURE_DEPENDS page/* ${PROJECT_SOURCE_DIR}/openapi.yaml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${assets})
set(entries "")
foreach(asset IN LISTS assets)
  cmake_path(GET asset FILENAME name)
  file(READ ${asset} text)
  string(APPEND entries "Asset{\"${name}\", R\"asset(${text})asset\"sv},\n")
endforeach()
file(CONFIGURE OUTPUT assets.inc CONTENT "@entries@" @ONLY)
target_include_directories(tessera_gateway PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
tessera_optimize_at_link(gateway)
