# cmake --install: the program, the client library, the manual and the systemd units.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

install(TARGETS tessera COMPONENT program)
# The manual's links to examples and to the API's description must lead to where those are installed.
file(RELATIVE_PATH from_manual /${CMAKE_INSTALL_DOCDIR} /${CMAKE_INSTALL_DATADIR}/tessera)
file(GLOB pages CONFIGURE_DEPENDS docs/*.md CHANGELOG.md)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${pages})
foreach(page IN LISTS pages)
  cmake_path(GET page FILENAME name)
  file(READ ${page} text)
  string(REPLACE "](../" "](${from_manual}/" text "${text}")
  string(REPLACE "](docs/" "](" text "${text}")
  file(WRITE ${PROJECT_BINARY_DIR}/manual/${name} "${text}")
  install(FILES ${PROJECT_BINARY_DIR}/manual/${name} TYPE DOC COMPONENT program)
endforeach()
install(DIRECTORY docs/ TYPE DOC COMPONENT program PATTERN *.md EXCLUDE)
install(FILES openapi.yaml DESTINATION ${CMAKE_INSTALL_DATADIR}/tessera COMPONENT program)
install(DIRECTORY examples packaging/kubernetes packaging/prometheus workloads
        DESTINATION ${CMAKE_INSTALL_DATADIR}/tessera USE_SOURCE_PERMISSIONS COMPONENT program
        PATTERN __pycache__ EXCLUDE)
install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system COMPONENT program)
install(FILES packaging/60-tessera.conf DESTINATION lib/sysctl.d COMPONENT program)
install(FILES packaging/60-tessera.rules DESTINATION lib/udev/rules.d COMPONENT program)

foreach(module client ${client_modules})
  install(TARGETS tessera_${module} EXPORT tessera COMPONENT library
          INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
endforeach()

# The public headers, and only what they include in turn.
block()
  set(waiting ${public_headers})
  set(installed "")
  while(waiting)
    list(POP_FRONT waiting header)
    list(APPEND installed ${header})
    cmake_path(GET header PARENT_PATH folder)
    install(FILES src/tessera/${header} DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/tessera/${folder}
            COMPONENT library)
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS src/tessera/${header})
    file(STRINGS src/tessera/${header} included REGEX "^#include \"tessera/")
    list(TRANSFORM included REPLACE "^#include \"tessera/([^\"]*)\".*" "\\1")
    list(APPEND waiting ${included})
    list(REMOVE_ITEM waiting ${installed})
  endwhile()
endblock()
install(DIRECTORY ${PROJECT_BINARY_DIR}/include/ TYPE INCLUDE COMPONENT library)

set(config_folder ${CMAKE_INSTALL_LIBDIR}/cmake/tessera)
install(EXPORT tessera NAMESPACE tessera:: FILE Targets.cmake DESTINATION ${config_folder}
        COMPONENT library)
write_basic_package_version_file(tessera-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/tessera-config.cmake cmake/Dependencies.cmake
              ${PROJECT_BINARY_DIR}/tessera-config-version.cmake
        DESTINATION ${config_folder} COMPONENT library)
