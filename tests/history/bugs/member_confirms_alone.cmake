include(${CMAKE_CURRENT_LIST_DIR}/../../group/bugs/confirm_before_second_copy.cmake)
set(checker never_lost)
set(episode mid-upload)
