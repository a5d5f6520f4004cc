# Arrows point one way: modules form no cycle, each includes only what it links, and a part uses
# only the parts before it. So replication knows nothing of seats, and neither it nor tickets, which
# the simulator runs, can reach the host.
block()
  set(rules "set(parts base replication tickets host tools frontends)\n")
  string(APPEND rules "set(unhooked ${TESSERA_UNHOOKED})\n")
  get_property(modules GLOBAL PROPERTY TESSERA_MODULES)
  foreach(module IN LISTS modules)
    tessera_folder_of(${module} folder_of_${module})
  endforeach()
  foreach(module IN LISTS modules)
    string(APPEND rules "list(APPEND modules ${folder_of_${module}})\n")
    tessera_modules_beneath(${module} beneath)
    foreach(used IN LISTS beneath)
      string(APPEND rules "list(APPEND beneath_${folder_of_${module}} ${folder_of_${used}})\n")
    endforeach()
  endforeach()
  file(WRITE ${PROJECT_BINARY_DIR}/layers.cmake "${rules}")
endblock()

add_custom_target(check_layers ALL
  COMMAND ${CMAKE_COMMAND} -DRULES=${PROJECT_BINARY_DIR}/layers.cmake
          -DSOURCES=${PROJECT_SOURCE_DIR}/src/tessera -P ${CMAKE_CURRENT_LIST_DIR}/CheckLayers.cmake
  COMMENT "Checking that modules include only what they link")
