set(PROGRAM ${CMAKE_INSTALL_PREFIX}/bin/relaymesh)
set(DOCS ${CMAKE_INSTALL_PREFIX}/share/doc/relaymesh)
file(READ ${UNIT_SOURCES}/sandbox.conf SANDBOX)

foreach(ROLE gateway relay coordinator)
  configure_file(${UNIT_SOURCES}/role.service.in ${UNIT_DRAFTS}/relaymesh-${ROLE}.service @ONLY)
endforeach()
configure_file(${UNIT_SOURCES}/folders.service.in ${UNIT_DRAFTS}/relaymesh-folders.service @ONLY)
file(INSTALL ${UNIT_DRAFTS}/ DESTINATION ${CMAKE_INSTALL_PREFIX}/lib/systemd/system)
