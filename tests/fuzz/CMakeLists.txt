# Needs clang, and fuzzer-no-link among the sanitizers. tests/fuzz/run sets that up.
set(CMAKE_UNITY_BUILD OFF) # Each fuzzer defines fuzz().
if(NOT TESSERA_SANITIZE MATCHES "fuzzer-no-link")
  # Never built. It gives clang-tidy these files' flags.
  add_library(fuzzer_sources OBJECT EXCLUDE_FROM_ALL
    datagram_fuzzer.cpp command_fuzzer.cpp log_fuzzer.cpp entry.cpp)
  target_link_libraries(fuzzer_sources PRIVATE tessera_sim)
  return()
endif()

add_custom_target(fuzzers)
foreach(name datagram command log)
  add_executable(${name}_fuzzer ${name}_fuzzer.cpp entry.cpp)
  target_link_libraries(${name}_fuzzer PRIVATE tessera_sim)
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name}_fuzzer)
endforeach()
