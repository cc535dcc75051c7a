find_package(Python3 REQUIRED COMPONENTS Interpreter)
add_test(NAME history_judge COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/judge_test.py)
add_test(NAME history_lab COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/check.py lab)
set_tests_properties(history_lab PROPERTIES ENVIRONMENT RELAYMESH=$<TARGET_FILE:relaymesh> PROCESSORS 2 TIMEOUT 900)
