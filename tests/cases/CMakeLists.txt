# They take the paths that other tests take under the sanitizers, and some are about time or memory.
if(RELAYMESH_SANITIZE)
  return()
endif()

find_package(Python3 REQUIRED COMPONENTS Interpreter)
file(GLOB names CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *_test.py)
list(TRANSFORM names REPLACE "_test.py$" "")
# Their files are in memory, so that the syncs of other tests hold none of them up.
set(environment RELAYMESH=$<TARGET_FILE:relaymesh> RELAYMESH_SLOW_DISK=$<TARGET_FILE:slow_disk> TMPDIR=/dev/shm
    PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/mesh:${PROJECT_SOURCE_DIR}/tests/operations)
foreach(name ${names})
  add_test(NAME cases_${name} COMMAND Python3::Interpreter -B -m unittest -v ${name}_test
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(cases_${name} PROPERTIES ENVIRONMENT "${environment}" COST 50 TIMEOUT 900 SKIP_RETURN_CODE 77)
endforeach()
