# A program that links a sanitized library needs the same flags, which is not what these are about.
if(TESSERA_SANITIZE)
  return()
endif()

foreach(case layers manual find_package fetch_content debian)
  add_test(NAME packaging.${case} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run ${case}
                                          ${PROJECT_SOURCE_DIR} ${PROJECT_BINARY_DIR})
  set_tests_properties(packaging.${case} PROPERTIES TIMEOUT 1200
                                                    ENVIRONMENT ${TESSERA_TEST_ENVIRONMENT})
endforeach()
# It compiles on every core.
set_tests_properties(packaging.fetch_content PROPERTIES RUN_SERIAL ON)
