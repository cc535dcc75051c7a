# Most of a source file's compile time goes to its headers, so the files of a folder are compiled a few at a time, as
# one unit. A name that is local to a file must therefore be unique in its folder.
option(RELAYMESH_UNITS "Compile several files as one unit" ON)

# A test links a changed copy of each of these ahead of the true one, which must be an object of its own.
file(GLOB changes CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/*/bugs/*.cmake ${PROJECT_SOURCE_DIR}/tests/upgrade/next/*.cmake)
foreach(change ${changes})
  file(STRINGS ${change} line REGEX "^set\\(source ")
  string(REGEX REPLACE "^set\\(source (.*)\\)$" "${PROJECT_SOURCE_DIR}/\\1" source "${line}")
  list(APPEND RELAYMESH_REPLACED_SOURCES ${source})
endforeach()

function(compile_in_units target files_in_a_unit)
  if(NOT RELAYMESH_UNITS)
    return()
  endif()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
  # GCC takes an included source file for a header.
  target_compile_options(${target} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
  get_target_property(sources ${target} SOURCES)
  foreach(source ${sources})
    cmake_path(ABSOLUTE_PATH source NORMALIZE)
    # A file's own macros would reach the files after it.
    file(STRINGS ${source} macros REGEX "^#define " LIMIT_COUNT 1)
    if(macros OR source IN_LIST RELAYMESH_REPLACED_SOURCES OR source MATCHES "/main[.]cc$")
      continue()
    endif()
    cmake_path(GET source PARENT_PATH folder)
    cmake_path(GET folder FILENAME folder)
    math(EXPR files_of_${folder} "${files_of_${folder}} + 1")
    math(EXPR unit "(${files_of_${folder}} - 1) / ${files_in_a_unit}")
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${folder}_${unit})
  endforeach()
endfunction()
