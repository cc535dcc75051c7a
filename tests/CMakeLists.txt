# Debian's Python, whatever comes first on the PATH.
set(Python3_ROOT_DIR /usr)
find_package(GTest REQUIRED)
find_library(RAPIDCHECK rapidcheck REQUIRED)

# Fakes and fixtures that several test programs share.
file(GLOB support CONFIGURE_DEPENDS support/*.cc)
add_library(test_support STATIC ${support})
compile_in_units(test_support 8)
target_include_directories(test_support PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_definitions(test_support PUBLIC RELAYMESH_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
target_link_libraries(test_support PUBLIC relaymesh_lab)

# Under the sanitizers, the tests with the label `virtual` are for `scripts/test large`, and only that builds them.
add_custom_target(large_tests)
add_dependencies(large_tests relaymesh slow_disk unsynced)
function(leave_to_large_tests)
  if(RELAYMESH_SANITIZE)
    set_target_properties(${ARGN} PROPERTIES EXCLUDE_FROM_ALL ON)
    add_dependencies(large_tests ${ARGN})
  endif()
endfunction()

# The longest programs run in parts, and start first, so that the other cores do not wait for one.
set(parts_of_protocol 8)
set(parts_of_planner 2)
set(parts_of_custody 2)
set(parts_of_group 8)
function(add_test_program folder)
  if(NOT parts_of_${folder})
    add_test(NAME ${folder} COMMAND ${folder}_test)
    return()
  endif()
  leave_to_large_tests(${folder}_test)
  foreach(part RANGE 1 ${parts_of_${folder}})
    math(EXPR index "${part} - 1")
    add_test(NAME ${folder}_${part} COMMAND ${folder}_test)
    set_tests_properties(${folder}_${part} PROPERTIES COST 300 LABELS virtual
      ENVIRONMENT "GTEST_TOTAL_SHARDS=${parts_of_${folder}};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

# A simulator runs a seed on every core. That would starve the tests that keep real time, so it gives way.
function(add_seeds_test name program)
  add_test(NAME ${name} COMMAND nice -n 19 $<TARGET_FILE:${program}> ${ARGN})
  set_tests_properties(${name} PROPERTIES LABELS virtual PROCESSORS 4)
endfunction()

# A folder with its own CMakeLists.txt builds itself. Any other folder's *_test.cc files are one test program.
file(GLOB folders CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *)
foreach(folder ${folders})
  file(GLOB tests CONFIGURE_DEPENDS ${folder}/*_test.cc)
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${folder}/CMakeLists.txt)
    add_subdirectory(${folder})
  elseif(tests)
    file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cc)
    add_executable(${folder}_test ${sources})
    target_link_libraries(${folder}_test PRIVATE test_support GTest::gmock GTest::gtest_main ${RAPIDCHECK})
    compile_in_units(${folder}_test 5)
    add_test_program(${folder})
  endif()
endforeach()
