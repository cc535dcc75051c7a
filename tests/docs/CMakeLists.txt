find_package(Python3 REQUIRED COMPONENTS Interpreter)
add_test(NAME docs COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/links_test.py)
add_test(NAME docs_known_issues COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/known_issues_test.py)
