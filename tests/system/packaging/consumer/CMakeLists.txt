# Someone else's project, which uses the client library.
cmake_minimum_required(VERSION 3.25)
project(consumer CXX)

if(TESSERA_URL)
  include(FetchContent)
  FetchContent_Declare(tessera GIT_REPOSITORY ${TESSERA_URL} GIT_TAG main)
  FetchContent_MakeAvailable(tessera)
else()
  find_package(tessera 0.1 REQUIRED)
endif()

add_executable(consumer main.cpp shop.cpp)
target_link_libraries(consumer PRIVATE tessera::client)

# The same from within a shared object.
add_library(shop SHARED shop.cpp)
target_link_libraries(shop PRIVATE tessera::client -Wl,-z,defs,-z,text)
add_executable(shared_consumer main.cpp)
target_link_libraries(shared_consumer PRIVATE shop)
