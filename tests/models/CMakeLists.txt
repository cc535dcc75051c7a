# The models share no code with the product, so the sanitizers have nothing to add.
if(RELAYMESH_SANITIZE)
  return()
endif()

foreach(model group roster banks takeover commit receipt lease)
  add_executable(model_${model} ${model}.cc)
endforeach()

# Each line is what a search must find, the model, and its bounds. A search without one of the rules must fail.
file(STRINGS searches.txt searches)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS searches.txt)
foreach(search ${searches})
  string(REPLACE " " ";" words "${search}")
  list(POP_FRONT words expected model)
  string(JOIN _ name model ${model} ${words})
  add_test(NAME ${name} COMMAND model_${model} ${words})
  set_tests_properties(${name} PROPERTIES LABELS virtual)
  set_tests_properties(${name} PROPERTIES PASS_REGULAR_EXPRESSION "^${expected} in")
endforeach()
