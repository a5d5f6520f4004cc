# Builds the TypeScript client, and installs both clients as packages that need no compiler.
include(GNUInstallDirs)
find_program(TESSERA_TSC tsc REQUIRED)

set(built ${CMAKE_CURRENT_BINARY_DIR}/typescript)
file(GLOB sources CONFIGURE_DEPENDS typescript/src/*.ts typescript/tsconfig.json)
add_custom_command(OUTPUT ${built}/dist/index.js DEPENDS ${sources}
  COMMAND ${CMAKE_COMMAND} -E rm -rf ${built}/dist
  COMMAND ${TESSERA_TSC} --project ${CMAKE_CURRENT_SOURCE_DIR}/typescript --outDir ${built}/dist
          --noEmitOnError)
add_custom_target(typescript_client ALL DEPENDS ${built}/dist/index.js)

# With these two members, npm would try to build it again.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS typescript/package.json)
file(READ typescript/package.json package)
string(JSON package REMOVE "${package}" scripts)
string(JSON package REMOVE "${package}" devDependencies)
file(WRITE ${built}/package.json "${package}\n")

set(shipped ${CMAKE_INSTALL_DATADIR}/tessera/clients)
install(FILES ${built}/package.json DESTINATION ${shipped}/typescript COMPONENT program)
install(DIRECTORY ${built}/dist DESTINATION ${shipped}/typescript COMPONENT program)
install(FILES python/pyproject.toml DESTINATION ${shipped}/python COMPONENT program)
install(DIRECTORY python/tessera DESTINATION ${shipped}/python COMPONENT program
        PATTERN __pycache__ EXCLUDE)
