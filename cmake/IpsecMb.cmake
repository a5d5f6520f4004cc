# Sets `ipsec_mb` to what the current folder links for intel-ipsec-mb, if anything.
# Intel's AES-GCM is six times as quick as OpenSSL 3.0's on a datagram of 1,472 bytes
# (journal/one-pass.md), but exists only for x86-64.
include(CMakeDependentOption)
cmake_dependent_option(TESSERA_IPSEC_MB "Seal datagrams with intel-ipsec-mb instead of OpenSSL" ON
                       "CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64" OFF)
if(TESSERA_IPSEC_MB)
  find_library(TESSERA_IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
  set(ipsec_mb ${TESSERA_IPSEC_MB_LIBRARY})
  add_compile_definitions(TESSERA_IPSEC_MB)
endif()
