find_library(SHARED_CSV csv REQUIRED)
target_link_libraries(relaymesh_network PRIVATE ${SHARED_CSV})
