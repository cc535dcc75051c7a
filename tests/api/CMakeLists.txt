find_package(Python3 REQUIRED COMPONENTS Interpreter)
foreach(name batches errors commands)
  add_test(NAME api_${name} COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/${name}_test.py)
  set_tests_properties(api_${name} PROPERTIES PROCESSORS 2 TIMEOUT 900
    ENVIRONMENT "RELAYMESH=$<TARGET_FILE:relaymesh>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/mesh")
endforeach()
