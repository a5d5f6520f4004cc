file(GLOB harness CONFIGURE_DEPENDS harness/*.cpp cluster/*.cpp recovery/*.cpp)
# Objects, so that the hooks are linked whether or not a program names them.
add_library(tessera_sim OBJECT ${harness})
target_include_directories(tessera_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(tessera_sim PUBLIC tessera_hooked_replica tessera_hooked_succession tessera_hooked_routing tessera_hooked_balance
  tessera_hooked_service tessera_hooked_storage tessera_hooked_check tessera_hooked_client
  tessera_hooked_holding fmt::fmt)

find_package(CLI11 REQUIRED)
add_executable(tessera-sim runner/main.cpp)
target_link_libraries(tessera-sim PRIVATE tessera_sim CLI11::CLI11)

# CI lets these wait for a core, and limits their processor time instead.
tessera_test(sim USES sim LONG "Seeds.*:RecoverySeeds.*:MoveSeeds.*:ListSeeds.*:*LossSeeds*:*Planted*" PROPERTIES TIMEOUT 3000)
target_compile_definitions(sim_test PRIVATE TESSERA_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
# As one unit each, they would be the last of the build to finish.
set_target_properties(tessera_sim sim_test PROPERTIES UNITY_BUILD_BATCH_SIZE 12)
