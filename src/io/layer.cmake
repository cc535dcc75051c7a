set(OPENSSL_USE_STATIC_LIBS ON)
find_package(OpenSSL 3 REQUIRED)
target_link_libraries(relaymesh_io PUBLIC OpenSSL::SSL)
