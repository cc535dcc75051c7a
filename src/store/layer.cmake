find_library(XXHASH libxxhash.a REQUIRED)
target_link_libraries(relaymesh_store PRIVATE ${XXHASH})
