# Usage: cmake -DBUG=NAME.cmake -DROOT=SOURCE_DIR -DOUT=FILE -P plant.cmake
# Writes a copy of one source file with a bug in it. If the text to replace has gone, the copy is true, and the test
# that expects the bug to be caught fails.
include(${BUG})
file(READ ${ROOT}/${source} text)

function(plant right wrong)
  string(FIND "${text}" "${right}" place)
  if(place EQUAL -1)
    message(WARNING "${source} no longer has the text that ${BUG} replaces: bring that file up to date")
  endif()
  string(REPLACE "${right}" "${wrong}" text "${text}")
  set(text "${text}" PARENT_SCOPE)
endfunction()

plant("${right}" "${wrong}")
if(DEFINED also_right)
  plant("${also_right}" "${also_wrong}")
endif()
file(WRITE ${OUT} "${text}")
