cmake_minimum_required(VERSION 3.25)
project(tessera VERSION 0.5.0 DESCRIPTION "A replicated ticket inventory" LANGUAGES C CXX)

option(TESSERA_BUILD_TESTS "Build the tests" ${PROJECT_IS_TOP_LEVEL})
set(TESSERA_SANITIZE "" CACHE STRING "Value for -fsanitize=, such as address,undefined")
# These two shorten CI's builds.
option(TESSERA_HOOK_ALL "Build each module once, with the test hooks. Not for a release" OFF)
set(TESSERA_LEAVE_OUT "" CACHE STRING "Folders of tests not to build, such as tests/sim")

include(cmake/Toolchain.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Modules.cmake)

# A project that embeds this one gets only the client library, and needs only its dependencies.
if(PROJECT_IS_TOP_LEVEL)
  tessera_add_folders(src/tessera)
endif()
tessera_modules_beneath(client client_modules)
# So that the library can go into a shared object, such as a web server's module.
foreach(module IN ITEMS client ${client_modules})
  set_target_properties(tessera_${module} PROPERTIES POSITION_INDEPENDENT_CODE ON)
  target_compile_options(tessera_${module} PRIVATE -fno-semantic-interposition)
endforeach()
add_library(tessera::client ALIAS tessera_client)
include(cmake/PublicHeaders.cmake)
if(NOT PROJECT_IS_TOP_LEVEL)
  return()
endif()

include(cmake/Layers.cmake)
include(cmake/Install.cmake)
add_subdirectory(clients)
include(cmake/Package.cmake)
if(TESSERA_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  tessera_add_folders(tests)
endif()
