find_package(CURL 7.87 REQUIRED)
target_link_libraries(relaymesh_http PRIVATE CURL::libcurl)
