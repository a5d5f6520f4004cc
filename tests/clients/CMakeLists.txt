# These pack and install the clients for TypeScript and Python, and use them from outside.
# The gateway's own tests cover its side under the sanitizers.
if(TESSERA_SANITIZE)
  return()
endif()

find_program(TESSERA_PYTHON python3 HINTS /usr/bin REQUIRED)
add_test(NAME clients.generated COMMAND ${TESSERA_PYTHON} ${PROJECT_SOURCE_DIR}/clients/generate --check)

set(environment TESSERA_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY} ${TESSERA_TEST_ENVIRONMENT}
                PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/frontends/gateway)
file(GLOB scripts CONFIGURE_DEPENDS *_test.py)
foreach(script IN LISTS scripts)
  cmake_path(GET script STEM name)
  add_test(NAME clients.${name} COMMAND ${TESSERA_PYTHON} -B ${script} -v)
  set_tests_properties(clients.${name} PROPERTIES ENVIRONMENT "${environment}" PROCESSORS 2
                                                  TIMEOUT 600 COST 50)
endforeach()
# Each has six replicas and several gateways under load.
set_tests_properties(clients.faults_test clients.warehouse_test PROPERTIES PROCESSORS 8)
