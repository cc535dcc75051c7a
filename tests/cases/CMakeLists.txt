# They take the paths that other tests take under the sanitizers, and some are about time or memory.
if(RELAYMESH_SANITIZE)
  return()
endif()

find_package(Python3 REQUIRED COMPONENTS Interpreter)
# Their files are in memory, so that the syncs of other tests hold none of them up.
set(environment RELAYMESH=$<TARGET_FILE:relaymesh> RELAYMESH_SLOW_DISK=$<TARGET_FILE:slow_disk> TMPDIR=/dev/shm
    PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/mesh:${PROJECT_SOURCE_DIR}/tests/operations)

# Each test is an entry of its own, since most of them mostly wait.
file(GLOB files CONFIGURE_DEPENDS *_test.py)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})
foreach(file ${files})
  string(REGEX REPLACE ".*/(.*)_test.py$" "\\1" topic ${file})
  file(READ ${file} text)
  string(REGEX MATCHALL "def test_[a-zA-Z0-9_]+" tests "${text}")
  list(TRANSFORM tests REPLACE "^def test_" "")
  foreach(test ${tests})
    add_test(NAME cases_${topic}.${test} COMMAND Python3::Interpreter -B -m unittest -v ${topic}_test -k *.test_${test}
             WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
    set_tests_properties(cases_${topic}.${test} PROPERTIES ENVIRONMENT "${environment}" COST 50 TIMEOUT 900
                                                           SKIP_RETURN_CODE 77)
  endforeach()
endforeach()
# It waits for two minutes, so it starts first.
set(longest cases_slow_links.links_of_over_a_second_connect)
set_tests_properties(${longest} PROPERTIES COST 200)
