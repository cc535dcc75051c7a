foreach(name versus_isal coding_costs spare_symbol)
  add_executable(bench_${name} ${name}.cc)
  target_link_libraries(bench_${name} PRIVATE relaymesh_coding ${CMAKE_DL_LIBS})
endforeach()
