file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(simulator_objects OBJECT ${sources})
target_link_libraries(simulator_objects PUBLIC test_support)

add_executable(simulator)
target_link_libraries(simulator PRIVATE simulator_objects)
if(RELAYMESH_SANITIZE)
  add_test(NAME simulator COMMAND simulator 401 100)
  return()
endif()
add_test(NAME simulator COMMAND simulator 1 300)
add_test(NAME simulator_repeats COMMAND simulator 301 16 --twice)

# Each planted bug is a copy of one source file, linked ahead of the library that holds the true one.
file(GLOB bugs CONFIGURE_DEPENDS bugs/*.cmake)
foreach(bug ${bugs})
  include(${bug})
  cmake_path(GET bug STEM name)
  add_custom_command(
    OUTPUT ${name}.cc
    COMMAND ${CMAKE_COMMAND} -DBUG=${bug} -DROOT=${PROJECT_SOURCE_DIR} -DOUT=${name}.cc
            -P ${CMAKE_CURRENT_SOURCE_DIR}/plant.cmake
    DEPENDS ${bug} plant.cmake ${PROJECT_SOURCE_DIR}/${source})
  add_executable(planted_${name} ${CMAKE_CURRENT_BINARY_DIR}/${name}.cc)
  target_link_libraries(planted_${name} PRIVATE simulator_objects)
  add_test(NAME planted_${name} COMMAND planted_${name} 1 5000 --scenario ${scenario} --expect ${checker})
endforeach()
