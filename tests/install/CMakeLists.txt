# A build with sanitizers is not one to install.
if(RELAYMESH_SANITIZE)
  return()
endif()

set(package_folder ${CMAKE_CURRENT_BINARY_DIR}/package)
add_test(NAME install_cpack COMMAND sh -c [[rm -rf "$3" && "$1" --config "$2" -B "$3"]] -
                                    ${CMAKE_CPACK_COMMAND} ${CMAKE_BINARY_DIR}/CPackConfig.cmake ${package_folder})
set_tests_properties(install_cpack PROPERTIES FIXTURES_SETUP package COST 300)

find_package(Python3 REQUIRED COMPONENTS Interpreter)
foreach(name prefix package deploying upkeep upgrading groups sites hardening bank_network)
  add_test(NAME install_${name} COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/${name}_test.py)
  set_tests_properties(install_${name} PROPERTIES
    ENVIRONMENT "RELAYMESH_BUILD=${CMAKE_BINARY_DIR};RELAYMESH_PACKAGES=${package_folder};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/mesh"
    PROCESSORS 2 COST 100 SKIP_RETURN_CODE 77 FIXTURES_REQUIRED package)
endforeach()

add_test(NAME install_image COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/image_test.py)
set_tests_properties(install_image PROPERTIES ENVIRONMENT RELAYMESH_BUILD=${CMAKE_BINARY_DIR} SKIP_RETURN_CODE 77)
