find_library(LIBCSV libcsv.a REQUIRED)
target_link_libraries(relaymesh_network PRIVATE ${LIBCSV})
