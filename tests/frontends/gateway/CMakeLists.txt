tessera_test(gateway USES gateway)

add_executable(sell_example ${PROJECT_SOURCE_DIR}/examples/sell.cpp)
target_link_libraries(sell_example PRIVATE tessera_client)

# These drive real processes from outside. They need the distribution's Python, for its packages.
find_program(TESSERA_PYTHON python3 HINTS /usr/bin REQUIRED)
file(GLOB scripts CONFIGURE_DEPENDS *_test.py)
foreach(script IN LISTS scripts)
  cmake_path(GET script STEM name)
  add_test(NAME gateway.${name} COMMAND ${TESSERA_PYTHON} -B ${script} -v)
  set_tests_properties(gateway.${name} PROPERTIES
    ENVIRONMENT "TESSERA_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY};${TESSERA_TEST_ENVIRONMENT}"
    PROCESSORS 2 TIMEOUT 600 COST 20)
  # CTest starts with the highest COST, and the browser's tests are the longest.
  if(name MATCHES "^page")
    set_tests_properties(gateway.${name} PROPERTIES COST 100)
  endif()
endforeach()
