# A build with sanitizers is not one to install.
if(RELAYMESH_SANITIZE)
  return()
endif()

find_package(Python3 REQUIRED COMPONENTS Interpreter)
foreach(name prefix deploying)
  add_test(NAME install_${name} COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/${name}_test.py)
  set_tests_properties(install_${name} PROPERTIES
    ENVIRONMENT RELAYMESH_BUILD=${CMAKE_BINARY_DIR} SKIP_RETURN_CODE 77 RESOURCE_LOCK install_manifest)
endforeach()
