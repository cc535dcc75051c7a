if(RELAYMESH_TESTS)
  add_executable(overload_bench overload_bench.cc)
  target_link_libraries(overload_bench PRIVATE test_support)
endif()
