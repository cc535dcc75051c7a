find_library(ZSTD libzstd.a REQUIRED)
target_link_libraries(relaymesh_custody PRIVATE ${ZSTD})
