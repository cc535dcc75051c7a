add_executable(bench_links ring.cc)
target_link_libraries(bench_links PRIVATE test_support)
add_executable(bench_waits waits.cc)
target_link_libraries(bench_waits PRIVATE test_support uring)
