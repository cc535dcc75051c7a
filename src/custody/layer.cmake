find_library(SHARED_ZSTD zstd REQUIRED)
target_link_libraries(relaymesh_custody PRIVATE ${SHARED_ZSTD})
