# Arrows point one way: modules form no cycle, and each includes only what it links.
block()
  get_property(modules GLOBAL PROPERTY TESSERA_MODULES)
  set(rules "set(modules ${modules})\n")
  foreach(module IN LISTS modules)
    tessera_modules_beneath(${module} beneath)
    string(APPEND rules "set(beneath_${module} ${beneath})\n")
  endforeach()
  file(WRITE ${PROJECT_BINARY_DIR}/layers.cmake "${rules}")
endblock()

add_custom_target(check_layers ALL
  COMMAND ${CMAKE_COMMAND} -DRULES=${PROJECT_BINARY_DIR}/layers.cmake
          -DSOURCES=${PROJECT_SOURCE_DIR}/src/tessera -P ${CMAKE_CURRENT_LIST_DIR}/CheckLayers.cmake
  COMMENT "Checking that modules include only what they link")

# What the simulator runs must not reach the operating system.
block()
  foreach(module replica routing service balance)
    tessera_modules_beneath(${module} beneath)
    if("os" IN_LIST beneath)
      message(FATAL_ERROR "The module ${module} must not use os")
    endif()
  endforeach()
endblock()
