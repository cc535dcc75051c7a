include(${CMAKE_CURRENT_LIST_DIR}/../../group/bugs/take_an_old_term.cmake)
set(checker never_lost)
set(episode old-term)
