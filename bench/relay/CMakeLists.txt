add_library(relay_process STATIC relay_process.cc)
target_link_libraries(relay_process PUBLIC test_support)
target_compile_definitions(relay_process PRIVATE RELAYMESH_PROGRAM="$<TARGET_FILE:relaymesh>")
add_dependencies(relay_process relaymesh)

add_executable(bench_relay main.cc proxy_hop.cc relay_hop.cc)
target_link_libraries(bench_relay PRIVATE relay_process)
add_executable(bench_idle_relay idle.cc)
target_link_libraries(bench_idle_relay PRIVATE relay_process)
