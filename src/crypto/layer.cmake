find_package(PkgConfig REQUIRED)
pkg_check_modules(SYSTEM_OPENSSL REQUIRED IMPORTED_TARGET openssl>=3)
target_link_libraries(relaymesh_crypto PUBLIC PkgConfig::SYSTEM_OPENSSL)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  find_library(IPSEC_MB libIPSec_MB.a REQUIRED)
  target_link_libraries(relaymesh_crypto PRIVATE ${IPSEC_MB})
  target_link_options(relaymesh_crypto INTERFACE -Wl,-z,noexecstack)
endif()
