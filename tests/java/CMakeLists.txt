# The sanitizers see nothing of Java, and the other tests take the same paths through the gateway.
if(RELAYMESH_SANITIZE OR RELAYMESH_SANITIZE_THREADS)
  return()
endif()

set(folder ${CMAKE_BINARY_DIR}/java)
add_test(NAME java_build COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/build ${folder})
set_tests_properties(java_build PROPERTIES FIXTURES_SETUP java COST 300)

find_package(Python3 REQUIRED COMPONENTS Interpreter)
set(modules ${PROJECT_SOURCE_DIR}/tests/mesh:${PROJECT_SOURCE_DIR}/tests/operations:${PROJECT_SOURCE_DIR}/tests/api)
foreach(name client proxy bridge broker doubts crossing maven)
  add_test(NAME java_${name} COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/${name}_test.py)
  set_tests_properties(java_${name} PROPERTIES PROCESSORS 2 COST 100 TIMEOUT 900 FIXTURES_REQUIRED java
    ENVIRONMENT "RELAYMESH=$<TARGET_FILE:relaymesh>;RELAYMESH_JAVA=${folder};PYTHONPATH=${modules}")
endforeach()
