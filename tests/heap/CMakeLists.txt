# Sanitizers bring their own allocator.
if(NOT TESSERA_SANITIZE)
  find_package(mimalloc REQUIRED)
  tessera_test(heap USES os LIBS mimalloc)
  target_sources(heap_test PRIVATE ${PROJECT_SOURCE_DIR}/src/tessera/cli/heap.cpp)
  target_include_directories(heap_test PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_compile_definitions(heap_test PRIVATE TESSERA_MIMALLOC)
endif()
