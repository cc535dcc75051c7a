find_package(Python3 REQUIRED COMPONENTS Interpreter)
set(names batches errors commands program uploads access folders trace members)
# Its 3 GB would take the sanitizers minutes, on paths that the other tests take too.
if(NOT RELAYMESH_SANITIZE)
  list(APPEND names generated_client)
endif()
foreach(name ${names})
  add_test(NAME api_${name} COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/${name}_test.py)
  set_tests_properties(api_${name} PROPERTIES PROCESSORS 2 TIMEOUT 900
    ENVIRONMENT "RELAYMESH=$<TARGET_FILE:relaymesh>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/mesh:${PROJECT_SOURCE_DIR}/tests/operations")
endforeach()
