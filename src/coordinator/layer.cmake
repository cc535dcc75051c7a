# The dashboard's files go into the program as raw string literals, so that it needs nothing on disk.
set(generated ${CMAKE_BINARY_DIR}/generated)
foreach(name index.html dashboard.css dashboard.js details.js overview.js parts.js)
  file(READ ${CMAKE_CURRENT_LIST_DIR}/web/${name} content)
  file(CONFIGURE OUTPUT ${generated}/web/${name}.inc CONTENT "R\"web(@content@)web\"\n" @ONLY)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${CMAKE_CURRENT_LIST_DIR}/web/${name})
endforeach()
target_include_directories(relaymesh_coordinator PRIVATE ${generated})
