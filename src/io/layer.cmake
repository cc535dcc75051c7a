find_library(OPENSSL_SSL_STATIC libssl.a REQUIRED)
find_library(OPENSSL_CRYPTO_STATIC libcrypto.a REQUIRED)
target_link_libraries(relaymesh_io PUBLIC ${OPENSSL_SSL_STATIC} ${OPENSSL_CRYPTO_STATIC})
