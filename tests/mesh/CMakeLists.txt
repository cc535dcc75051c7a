# Each *_test.py drives real processes through the lab.
find_package(Python3 REQUIRED COMPONENTS Interpreter)
file(GLOB scripts CONFIGURE_DEPENDS *_test.py)
foreach(script ${scripts})
  cmake_path(GET script STEM module)
  string(REGEX REPLACE "_test$" "" name ${module})
  add_test(NAME mesh_${name} COMMAND Python3::Interpreter -B -m unittest -v ${module}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(mesh_${name} PROPERTIES ENVIRONMENT RELAYMESH=$<TARGET_FILE:relaymesh> PROCESSORS 2 COST 100 TIMEOUT 900)
endforeach()
# It demands no resend with the whole surplus spent, so a relay that other tests starve would be one failure too many.
set_tests_properties(mesh_promises PROPERTIES RUN_SERIAL TRUE LABELS alone)
# Its mesh has one core, so that core must be its own.
set_tests_properties(mesh_overload PROPERTIES RUN_SERIAL TRUE LABELS alone)
