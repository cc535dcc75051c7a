find_package(Python3 REQUIRED COMPONENTS Interpreter)
file(GLOB names CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *_test.py)
list(TRANSFORM names REPLACE "_test.py$" "")
# Its 3 GB would take the sanitizers minutes, on paths that the other tests take too.
if(RELAYMESH_SANITIZE)
  list(REMOVE_ITEM names generated_client)
endif()
foreach(name ${names})
  add_test(NAME api_${name} COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/${name}_test.py)
  set_tests_properties(api_${name} PROPERTIES PROCESSORS 2 COST 100 TIMEOUT 900
    ENVIRONMENT "RELAYMESH=$<TARGET_FILE:relaymesh>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/mesh:${PROJECT_SOURCE_DIR}/tests/operations")
endforeach()
