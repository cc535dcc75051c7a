set(RELAYMESH_TOP_LAYER relaymesh_common)

# Builds src/NAME as the library relaymesh_NAME, on top of the layers declared before it.
function(relaymesh_layer name)
  set(folder ${PROJECT_SOURCE_DIR}/src/${name})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${folder}/*.cc)
  if(NOT sources)
    return()
  endif()
  add_library(relaymesh_${name} STATIC ${sources})
  target_link_libraries(relaymesh_${name} PUBLIC ${RELAYMESH_TOP_LAYER})
  include(${folder}/layer.cmake OPTIONAL)
  set(RELAYMESH_TOP_LAYER relaymesh_${name} PARENT_SCOPE)
endfunction()
