include(GNUInstallDirs)

# The units of all three roles come from one template. They name the program by its installed path, which is known
# only when installing: `--prefix` and CPack both change it.
install(TARGETS relaymesh relaymesh-lab)
install(CODE "set(UNIT_SOURCES \"${CMAKE_CURRENT_SOURCE_DIR}/systemd\")
              set(UNIT_DRAFTS \"${CMAKE_CURRENT_BINARY_DIR}/units\")")
install(SCRIPT systemd/install_units.cmake)
install(DIRECTORY examples/ DESTINATION ${CMAKE_INSTALL_DATADIR}/relaymesh/examples)
# Early in the order, so that a site's own, larger limits win.
install(FILES sysctl.conf DESTINATION lib/sysctl.d RENAME 10-relaymesh.conf)
install(DIRECTORY prometheus DESTINATION ${CMAKE_INSTALL_DATADIR}/relaymesh)
install(CODE "set(SOURCES \"${PROJECT_SOURCE_DIR}\")
              set(DRAFTS \"${CMAKE_CURRENT_BINARY_DIR}/manual\")
              set(DOCDIR \"${CMAKE_INSTALL_DOCDIR}\")")
install(SCRIPT install_manual.cmake)
install(FILES debian/copyright DESTINATION ${CMAKE_INSTALL_DOCDIR})

function(install_compressed source destination name)
  set(copy ${CMAKE_CURRENT_BINARY_DIR}/${name}.gz)
  install(CODE "execute_process(COMMAND gzip -9nc \"${source}\" OUTPUT_FILE \"${copy}\" COMMAND_ERROR_IS_FATAL ANY)")
  install(FILES ${copy} DESTINATION ${destination})
endfunction()
install_compressed(${PROJECT_SOURCE_DIR}/CHANGELOG.md ${CMAKE_INSTALL_DOCDIR} NEWS)
install_compressed(${CMAKE_CURRENT_SOURCE_DIR}/debian/changelog ${CMAKE_INSTALL_DOCDIR} changelog)
foreach(program relaymesh relaymesh-lab)
  install_compressed(${CMAKE_CURRENT_SOURCE_DIR}/relaymesh.1 ${CMAKE_INSTALL_MANDIR}/man1 ${program}.1)
endforeach()

# The licence of each library that is built in, as the package that it came from states it.
file(STRINGS built-in-libraries.txt libraries)
foreach(library ${libraries})
  file(REAL_PATH /usr/share/doc/${library}/copyright licence)
  install(FILES ${licence} DESTINATION ${CMAKE_INSTALL_DOCDIR}/licences RENAME ${library} OPTIONAL)
endforeach()
install(PROGRAMS create-accounts set-up-group DESTINATION ${CMAKE_INSTALL_DATADIR}/relaymesh)

find_program(PYTHON python3 HINTS /usr/bin)
set(parts ${CMAKE_CURRENT_SOURCE_DIR}/image/parts.py)
add_custom_command(OUTPUT ${CMAKE_BINARY_DIR}/relaymesh.spdx.json ${CMAKE_BINARY_DIR}/relaymesh.oci.tar
  COMMAND ${PYTHON} -B ${parts} $<TARGET_FILE:relaymesh> relaymesh.spdx.json
  COMMAND ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/image/image.py $<TARGET_FILE:relaymesh> relaymesh.oci.tar
  DEPENDS relaymesh image/parts.py image/image.py built-in-libraries.txt WORKING_DIRECTORY ${CMAKE_BINARY_DIR})
add_custom_target(image DEPENDS ${CMAKE_BINARY_DIR}/relaymesh.oci.tar)
install(CODE "execute_process(COMMAND \"${PYTHON}\" -B \"${parts}\" \"$<TARGET_FILE:relaymesh>\"
                                      \"${CMAKE_CURRENT_BINARY_DIR}/relaymesh.spdx.json\")")
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/relaymesh.spdx.json DESTINATION ${CMAKE_INSTALL_DATADIR}/relaymesh OPTIONAL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The relaymesh project <maintainers@relaymesh.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "carries settlement batches between banks through untrusted relays")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "A bank's gateway, a carrier's relay and the operator's coordinator, with the
commands that plan, enrol, send, receive and bill, and a lab that runs a whole
mesh on one machine.")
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
