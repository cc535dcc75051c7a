if(RELAYMESH_TESTS)
  add_executable(channels_bench channels_bench.cc "$<FILTER:$<TARGET_OBJECTS:simulator_objects>,EXCLUDE,/main[.]cc>")
  target_link_libraries(channels_bench PRIVATE test_support)
endif()
