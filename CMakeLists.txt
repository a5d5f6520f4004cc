cmake_minimum_required(VERSION 3.25)
project(tessera VERSION 0.3.0 DESCRIPTION "A replicated ticket inventory" LANGUAGES C CXX)

option(TESSERA_BUILD_TESTS "Build the tests" ${PROJECT_IS_TOP_LEVEL})
set(TESSERA_SANITIZE "" CACHE STRING "Value for -fsanitize=, such as address,undefined")

include(cmake/Toolchain.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Modules.cmake)

# A project that embeds this one gets only the client library, and needs only its dependencies.
if(PROJECT_IS_TOP_LEVEL)
  tessera_add_folders(src/tessera)
endif()
tessera_modules_beneath(client client_modules)
add_library(tessera::client ALIAS tessera_client)
# The client library links into a shared object too, such as another language's extension. Nobody
# replaces its functions as it loads, so the compiler may inline them as it does in a program.
foreach(module client ${client_modules})
  set_target_properties(tessera_${module} PROPERTIES POSITION_INDEPENDENT_CODE ON)
  target_compile_options(tessera_${module} PRIVATE -fno-semantic-interposition)
endforeach()
include(cmake/PublicHeaders.cmake)
if(NOT PROJECT_IS_TOP_LEVEL)
  return()
endif()

include(cmake/Layers.cmake)
include(cmake/Install.cmake)
include(cmake/Package.cmake)
if(TESSERA_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  tessera_add_folders(tests)
endif()
