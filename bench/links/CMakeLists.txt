add_executable(bench_links ring.cc)
target_link_libraries(bench_links PRIVATE test_support)

find_package(GTest REQUIRED)
add_executable(bench_paths paths.cc ${PROJECT_SOURCE_DIR}/tests/links/two_ends.cc)
target_link_libraries(bench_paths PRIVATE test_support GTest::gtest)
