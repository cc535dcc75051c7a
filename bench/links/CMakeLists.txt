add_executable(bench_links ring.cc)
target_link_libraries(bench_links PRIVATE test_support)
