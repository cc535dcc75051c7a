# The operator's and the controller's work, on the labs of tests/mesh.
find_package(Python3 REQUIRED COMPONENTS Interpreter)
file(GLOB names CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *_test.py)
list(TRANSFORM names REPLACE "_test.py$" "")
foreach(name ${names})
  add_test(NAME operations_${name} COMMAND Python3::Interpreter -B -m unittest -v ${name}_test
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(operations_${name} PROPERTIES PROCESSORS 2 COST 100 TIMEOUT 900
    ENVIRONMENT "RELAYMESH=$<TARGET_FILE:relaymesh>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/mesh")
endforeach()
