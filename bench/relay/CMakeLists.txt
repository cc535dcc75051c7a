add_executable(bench_relay main.cc proxy_hop.cc relay_hop.cc)
target_link_libraries(bench_relay PRIVATE test_support)
target_compile_definitions(bench_relay PRIVATE RELAYMESH_PROGRAM="$<TARGET_FILE:relaymesh>")
add_dependencies(bench_relay relaymesh)
