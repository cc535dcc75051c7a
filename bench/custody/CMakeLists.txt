foreach(name compression layouts store)
  add_executable(bench_${name} ${name}.cc)
  target_link_libraries(bench_${name} PRIVATE relaymesh_lab)
endforeach()
