tessera_test(gateway USES gateway)

add_executable(sell_example ${PROJECT_SOURCE_DIR}/examples/sell.cpp)
target_link_libraries(sell_example PRIVATE tessera_client)

# These drive real processes from outside. They need the distribution's Python, for its packages.
find_program(TESSERA_PYTHON python3 HINTS /usr/bin REQUIRED)
function(gateway_script name script)
  add_test(NAME gateway.${name} COMMAND ${TESSERA_PYTHON} -B ${script} -v ${ARGN})
  set_tests_properties(gateway.${name} PROPERTIES
    ENVIRONMENT "TESSERA_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY};${TESSERA_TEST_ENVIRONMENT}"
    PROCESSORS 2 TIMEOUT 600 COST 20)
endfunction()

# Each of these has a cluster of its own: six replicas and up to three gateways, against deadlines.
set(faults ${CMAKE_CURRENT_SOURCE_DIR}/faults_test.py)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${faults})
file(STRINGS ${faults} definitions REGEX "^    def test_")
foreach(definition IN LISTS definitions)
  string(REGEX REPLACE "^ *def test_([a-z0-9_]+).*" "\\1" name "${definition}")
  gateway_script(faults_test.${name} ${faults} Faults.test_${name})
  set_tests_properties(gateway.faults_test.${name} PROPERTIES PROCESSORS 4 LABELS loaded)
endforeach()

file(GLOB scripts CONFIGURE_DEPENDS *_test.py)
list(REMOVE_ITEM scripts ${faults})
foreach(script IN LISTS scripts)
  cmake_path(GET script STEM name)
  gateway_script(${name} ${script})
  # CTest starts with the highest COST, and the browser's tests are the longest.
  if(name MATCHES "^page")
    set_tests_properties(gateway.${name} PROPERTIES COST 100)
  endif()
endforeach()
