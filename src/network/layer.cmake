find_library(SHARED_CSV csv REQUIRED)
find_library(SHARED_UNISTRING unistring REQUIRED)
find_library(SHARED_ZSTD zstd REQUIRED)
target_link_libraries(relaymesh_network PRIVATE ${SHARED_CSV} ${SHARED_UNISTRING} ${SHARED_ZSTD})
