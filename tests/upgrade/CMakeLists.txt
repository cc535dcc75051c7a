# relaymesh_next is a later release: the program, with changed copies of a few files linked ahead of the true ones.
set(planter ${PROJECT_SOURCE_DIR}/tests/simulator/plant.cmake)
add_executable(relaymesh_next ${PROJECT_SOURCE_DIR}/src/main.cc)
target_link_libraries(relaymesh_next PRIVATE relaymesh_cli)
foreach(name version field message)
  set(change ${CMAKE_CURRENT_SOURCE_DIR}/next/${name}.cmake)
  include(${change})
  add_custom_command(
    OUTPUT ${name}.cc
    COMMAND ${CMAKE_COMMAND} -DBUG=${change} -DROOT=${PROJECT_SOURCE_DIR} -DOUT=${name}.cc -P ${planter}
    DEPENDS ${change} ${planter} ${PROJECT_SOURCE_DIR}/${source})
  target_sources(relaymesh_next PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${name}.cc)
endforeach()

find_package(Python3 REQUIRED COMPONENTS Interpreter)
add_test(NAME upgrade COMMAND Python3::Interpreter -B -m unittest -v upgrade_test
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set(environment
    RELAYMESH=$<TARGET_FILE:relaymesh> RELAYMESH_NEXT=$<TARGET_FILE:relaymesh_next>
    PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/mesh:${PROJECT_SOURCE_DIR}/tests/operations:${PROJECT_SOURCE_DIR}/tests/api)
# It demands no resend, so no other test may starve its relays.
set_tests_properties(upgrade PROPERTIES ENVIRONMENT "${environment}" RUN_SERIAL TRUE LABELS alone TIMEOUT 900)

add_test(NAME upgrade_released COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/released_test.py)
set_tests_properties(upgrade_released PROPERTIES ENVIRONMENT "${environment}" SKIP_RETURN_CODE 77 PROCESSORS 2 TIMEOUT 900)

add_test(NAME upgrade_leases COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/leases_test.py)
set_tests_properties(upgrade_leases PROPERTIES ENVIRONMENT "${environment}" SKIP_RETURN_CODE 77 PROCESSORS 2 TIMEOUT 900)

add_test(NAME upgrade_properties COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/properties_test.py)
set_tests_properties(upgrade_properties PROPERTIES ENVIRONMENT "${environment}" SKIP_RETURN_CODE 77 PROCESSORS 2 TIMEOUT 900)

add_test(NAME upgrade_drops COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/drops_test.py)
set_tests_properties(upgrade_drops PROPERTIES ENVIRONMENT "${environment}" SKIP_RETURN_CODE 77 PROCESSORS 2 TIMEOUT 900)

add_test(NAME upgrade_instant COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/instant_test.py)
set_tests_properties(upgrade_instant PROPERTIES ENVIRONMENT "${environment}" SKIP_RETURN_CODE 77 PROCESSORS 2 TIMEOUT 900)

add_test(NAME upgrade_old_senders COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/old_senders_test.py)
set_tests_properties(upgrade_old_senders PROPERTIES ENVIRONMENT "${environment}" SKIP_RETURN_CODE 77 PROCESSORS 2 TIMEOUT 900)
