if(RELAYMESH_TESTS)
  add_executable(attacks_bench attacks_bench.cc)
  target_link_libraries(attacks_bench PRIVATE test_support)
  add_executable(waits_bench waits_bench.cc)
  target_link_libraries(waits_bench PRIVATE test_support)
endif()

add_executable(shortfall_bench shortfall_bench.cc)
target_link_libraries(shortfall_bench PRIVATE relaymesh_cli)
