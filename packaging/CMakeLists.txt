include(GNUInstallDirs)

# The units of all three roles come from one template. They name the program by its installed path, which is known
# only when installing: `--prefix` and CPack both change it.
install(TARGETS relaymesh)
install(CODE "set(UNIT_SOURCES \"${CMAKE_CURRENT_SOURCE_DIR}/systemd\")
              set(UNIT_DRAFTS \"${CMAKE_CURRENT_BINARY_DIR}/units\")")
install(SCRIPT systemd/install_units.cmake)
install(DIRECTORY examples/ DESTINATION ${CMAKE_INSTALL_DATADIR}/relaymesh/examples)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR} RENAME copyright OPTIONAL)
install(PROGRAMS create-accounts DESTINATION ${CMAKE_INSTALL_DATADIR}/relaymesh)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The relaymesh project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "carries settlement batches between banks through untrusted relays")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "One program for a bank's gateway, a carrier's relay and the operator's
coordinator, with the commands that plan, enrol, send, receive and bill.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS passwd)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "ca-certificates, curl, openssl")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
foreach(script postinst prerm)
  list(APPEND CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/${script})
endforeach()
include(CPack)
