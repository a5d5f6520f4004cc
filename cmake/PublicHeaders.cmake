# The headers that users of the client library include. Each has a path without its part, such as
# tessera/client/client.h, which stays the same wherever the header lives in this tree.
file(GLOB public_headers CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src/tessera
     ${PROJECT_SOURCE_DIR}/src/tessera/tickets/api/*.h)
list(APPEND public_headers host/client/client.h host/client/embedded_client.h host/client/options.h
     host/client/offers.h host/client/request.h host/net/poll.h)

foreach(header IN LISTS public_headers)
  string(REGEX MATCH "[^/]+/[^/]+$" short ${header})
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/include/tessera/${short}
       CONTENT "#include \"tessera/${header}\"\n")
endforeach()
target_include_directories(tessera_client INTERFACE $<BUILD_INTERFACE:${PROJECT_BINARY_DIR}/include>)
