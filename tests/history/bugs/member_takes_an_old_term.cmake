include(${CMAKE_CURRENT_LIST_DIR}/../../group/bugs/take_an_old_term.cmake)
set(checker never_lost)
set(episode old-term)
# With its briefing it would also fork the session, and the run could not end.
string(APPEND wrong [[ && (replica_.copy()->briefing.clear(), true)]])
