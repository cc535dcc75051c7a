pkg_check_modules(SYSTEM_P11_KIT REQUIRED IMPORTED_TARGET p11-kit-1)
target_link_libraries(relaymesh_node PRIVATE PkgConfig::SYSTEM_P11_KIT)
