foreach(name planner_times sharing_methods)
  add_executable(bench_${name} ${name}.cc)
  target_link_libraries(bench_${name} PRIVATE relaymesh_planner)
endforeach()
