# A layer is a folder and all below it, but for the folders that are layers of their own.
# docs/contributors/architecture.md says which others each may use.
set(RELAYMESH_LAYERS
  src/base src/field src/crypto src/coding src/network src/wire src/planner src/store src/protocol src/custody src/group
  src/io src/http src/link src/ledger src/node src/ledger/keeping src/group/network src/group/founding
  src/gateway src/bank src/relay src/admin src/coordinator src/cli tools/adversary tools/lab)

# Builds src/group/network, say, as the library relaymesh_group_network, on top of the layers before it.
function(add_layers)
  set(below relaymesh_common)
  set(above ${RELAYMESH_LAYERS})
  while(above)
    list(POP_FRONT above folder)
    file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} ${folder}/*.cc)
    foreach(other ${above})
      list(FILTER sources EXCLUDE REGEX "^${other}/")
    endforeach()
    string(REGEX MATCH "^([a-z]+)/(.*)" _ ${folder})
    string(REPLACE / _ library relaymesh_${CMAKE_MATCH_2})
    add_library(${library} STATIC ${sources})
    target_include_directories(${library} PUBLIC ${PROJECT_SOURCE_DIR}/${CMAKE_MATCH_1})
    target_link_libraries(${library} PUBLIC ${below})
    compile_in_units(${library} 8)
    include(${folder}/layer.cmake OPTIONAL)
    set(below ${library})
  endwhile()
endfunction()
