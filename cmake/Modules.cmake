# Adds every folder that has a CMakeLists.txt, one or two levels below `parent`.
function(tessera_add_folders parent)
  file(GLOB lists CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${parent}/*/CMakeLists.txt
                                    ${PROJECT_SOURCE_DIR}/${parent}/*/*/CMakeLists.txt)
  foreach(folder IN LISTS TESSERA_LEAVE_OUT)
    list(REMOVE_ITEM lists ${PROJECT_SOURCE_DIR}/${folder}/CMakeLists.txt)
  endforeach()
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH folder)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# Sets `out` to a module's folder below src/tessera: its part, then its name.
function(tessera_folder_of name out)
  set(root ${PROJECT_SOURCE_DIR}/src/tessera)
  file(GLOB list RELATIVE ${root} ${root}/${name}/CMakeLists.txt ${root}/*/${name}/CMakeLists.txt)
  cmake_path(GET list PARENT_PATH folder)
  set(${out} ${folder} PARENT_SCOPE)
endfunction()

# Sets `out` to all the modules that `name` uses, directly or not, adding any that are not there yet.
function(tessera_modules_beneath name out)
  set(found "")
  set(waiting ${name})
  while(waiting)
    list(POP_FRONT waiting module)
    if(NOT TARGET tessera_${module})
      tessera_folder_of(${module} folder)
      add_subdirectory(${PROJECT_SOURCE_DIR}/src/tessera/${folder})
    endif()
    get_property(uses TARGET tessera_${module} PROPERTY TESSERA_USES)
    list(REMOVE_ITEM uses "" ${found})
    list(APPEND found ${uses})
    list(APPEND waiting ${uses})
  endwhile()
  set(${out} ${found} PARENT_SCOPE)
endfunction()

# Builds the current folder as the library PREFIXNAME, on other modules with the same prefix.
# What the module keeps only for older releases lies in src/tessera/compat/NAME, and is built with it.
function(tessera_library prefix name)
  cmake_parse_arguments(arg "" "" "USES;LIBS;PRIVATE_LIBS" ${ARGN})
  set(compat ${PROJECT_SOURCE_DIR}/src/tessera/compat/${name})
  file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h ${compat}/*.cpp ${compat}/*.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  list(TRANSFORM arg_USES PREPEND ${prefix})
  set(target ${prefix}${name})
  add_library(${target} STATIC ${sources})
  set_target_properties(${target} PROPERTIES LINKER_LANGUAGE CXX)
  target_compile_features(${target} PUBLIC cxx_std_20)
  target_include_directories(${target} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(${target} PUBLIC ${arg_USES} ${arg_LIBS} PRIVATE ${arg_PRIVATE_LIBS})
endfunction()

# Neither these modules nor any beneath them have test hooks, so each is its own twin.
set(TESSERA_UNHOOKED api balance base check compare os ports state storage wire)
# Then every module is its own twin. The hooks do nothing outside the simulator: see base/hooks.cpp.
if(TESSERA_HOOK_ALL)
  add_compile_definitions(TESSERA_TEST_HOOKS)
endif()

# tessera_module(NAME [USES module...] [LIBS library...] [PRIVATE_LIBS library...])
# Builds the current folder as the library tessera_NAME. Its twin tessera_hooked_NAME has the test
# hooks of base/hooks.h, and is built only if a test links it.
function(tessera_module name)
  tessera_library(tessera_ ${name} ${ARGN})
  cmake_parse_arguments(arg "" "" "USES;LIBS;PRIVATE_LIBS" ${ARGN})
  set_target_properties(tessera_${name} PROPERTIES TESSERA_USES "${arg_USES}" EXPORT_NAME ${name})
  set_property(GLOBAL APPEND PROPERTY TESSERA_MODULES ${name})
  if(TESSERA_HOOK_ALL OR name IN_LIST TESSERA_UNHOOKED)
    add_library(tessera_hooked_${name} ALIAS tessera_${name})
  elseif(TESSERA_BUILD_TESTS)
    tessera_library(tessera_hooked_ ${name} ${ARGN})
    target_compile_definitions(tessera_hooked_${name} PUBLIC TESSERA_TEST_HOOKS)
    set_target_properties(tessera_hooked_${name} PROPERTIES EXCLUDE_FROM_ALL ON
                                                            EXPORT_COMPILE_COMMANDS OFF)
  endif()
endfunction()

# Optimises the module together with the others that ask for it, when a program is linked. It is for
# the apply thread's modules, and never for the client's, whose installed objects must suit any linker.
function(tessera_optimize_at_link name)
  if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND NOT TESSERA_SANITIZE AND NOT CMAKE_BUILD_TYPE STREQUAL Debug)
    # At -O3, GCC sees an overflow in every append to an empty vector.
    target_compile_options(tessera_${name} PRIVATE -O3 -flto -Wno-stringop-overflow)
    # A request passes many small functions, whose loops mostly run once. Inlining those functions,
    # and making no copies of their loops, saves the apply thread 3%.
    target_compile_options(tessera_${name} PRIVATE -fno-unswitch-loops
                           --param=max-inline-insns-auto=120 --param=inline-unit-growth=100)
    # A link below -O2 would otherwise merge functions that differ only in their types, although
    # these objects rely on types not aliasing. That miscompiles them.
    target_link_options(tessera_${name} INTERFACE -flto=auto -fstrict-aliasing -Wno-stringop-overflow)
    # mold 1.10 aborts on a program that names such a library and uses none of it.
    if(CMAKE_EXE_LINKER_FLAGS MATCHES "-fuse-ld=mold")
      target_link_options(tessera_${name} INTERFACE -fuse-ld=bfd)
    endif()
  endif()
endfunction()

# Keeps the marks of the tests' replicas out of the machine's state directory.
set(TESSERA_TEST_ENVIRONMENT XDG_STATE_HOME=${PROJECT_BINARY_DIR}/test-state)

# Properties of tests whose replicas each warm 1.8 GB of heap, as they do by default except under a
# sanitizer. Such tests take turns, so they start early.
if(NOT TESSERA_SANITIZE)
  set(TESSERA_WARM_REPLICAS RESOURCE_LOCK memory COST 60)
endif()

# tessera_test(NAME [USES module...] [LIBS library...] [ALONE filter] [LONG filter]
#              [PROPERTIES key value...])
# Builds the current folder as the GoogleTest program NAME_test. Tests that start clusters set
# PROCESSORS, or CTest would run as many clusters at once as it runs unit tests. Nothing runs beside
# the tests that match the GoogleTest filter after ALONE. CTest starts with the highest COST, which
# those that match LONG get.
function(tessera_test name)
  cmake_parse_arguments(arg "" "ALONE;LONG" "USES;LIBS;PROPERTIES" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  if(cluster IN_LIST arg_USES OR bench IN_LIST arg_USES)
    list(APPEND sources ${PROJECT_SOURCE_DIR}/tests/system/unplanned_exits.cpp)
  endif()
  add_executable(${name}_test ${sources})
  # A test's own code mostly runs once, so -O2 costs more than it saves. But a test that loads a
  # cluster must keep its pace.
  if(NOT bench IN_LIST arg_USES)
    target_compile_options(${name}_test PRIVATE $<$<CONFIG:RelWithDebInfo>:-O1>)
  endif()
  list(TRANSFORM arg_USES PREPEND tessera_)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${arg_USES} ${arg_LIBS} GTest::gtest_main)
  set(discovery TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                PROPERTIES TIMEOUT 600 ENVIRONMENT ${TESSERA_TEST_ENVIRONMENT} ${arg_PROPERTIES})
  gtest_discover_tests(${name}_test TEST_FILTER "*-${arg_ALONE}:${arg_LONG}" ${discovery})
  if(arg_LONG)
    gtest_discover_tests(${name}_test TEST_FILTER ${arg_LONG} ${discovery} COST 100)
  endif()
  if(arg_ALONE)
    gtest_discover_tests(${name}_test TEST_FILTER ${arg_ALONE} ${discovery} RUN_SERIAL ON
                         LABELS alone)
  endif()
endfunction()
