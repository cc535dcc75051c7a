add_executable(recoding_bench refine_bench.cc)
target_link_libraries(recoding_bench PRIVATE relaymesh_planner)

add_executable(formulations_bench formulations_bench.cc ${PROJECT_SOURCE_DIR}/tests/recoding/flow_lp.cc)
target_include_directories(formulations_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(formulations_bench PRIVATE relaymesh_planner)
