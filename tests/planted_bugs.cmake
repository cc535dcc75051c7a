# Builds planted_NAME from the objects and a copy of one source file with the bug in it, linked ahead of the library
# that holds the true one. Leaves `name`, and what the bug's file sets, to the caller.
macro(add_planted_bug bug objects)
  include(${bug})
  set(bug_file ${bug})
  cmake_path(GET bug_file STEM name)
  set(planter ${PROJECT_SOURCE_DIR}/tests/simulator/plant.cmake)
  add_custom_command(
    OUTPUT ${name}.cc
    COMMAND ${CMAKE_COMMAND} -DBUG=${bug} -DROOT=${PROJECT_SOURCE_DIR} -DOUT=${name}.cc -P ${planter}
    DEPENDS ${bug} ${planter} ${PROJECT_SOURCE_DIR}/${source})
  add_executable(planted_${name} ${CMAKE_CURRENT_BINARY_DIR}/${name}.cc)
  target_link_libraries(planted_${name} PRIVATE ${objects})
endmacro()
