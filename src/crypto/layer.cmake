set(OPENSSL_USE_STATIC_LIBS ON)
find_package(OpenSSL 3 REQUIRED)
target_link_libraries(relaymesh_crypto PUBLIC OpenSSL::Crypto)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  find_library(IPSEC_MB libIPSec_MB.a REQUIRED)
  target_link_libraries(relaymesh_crypto PRIVATE ${IPSEC_MB})
  target_link_options(relaymesh_crypto INTERFACE -Wl,-z,noexecstack)
endif()
