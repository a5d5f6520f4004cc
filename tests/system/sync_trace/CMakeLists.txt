# For the scenarios, which find it beside the program.
add_library(sync_trace MODULE preload.cpp)
target_compile_options(sync_trace PRIVATE -fno-sanitize=all)
set_target_properties(sync_trace PROPERTIES LINK_OPTIONS ""
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
