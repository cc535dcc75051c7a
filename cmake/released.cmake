# scripts/build-released adds this to a release that compiled each file by itself, so that it compiles them in units.
# The compiler's options stay as they were.

# Each of these has a local name that another file of its unit has too.
set(RELAYMESH_CLASHING
  src/admin/map_changes.cc src/bank/folders/dispatcher.cc src/bank/folders/sending_folder.cc src/cli/audit.cc
  src/cli/bill.cc src/cli/bundle.cc src/cli/group.cc src/cli/incidents.cc src/cli/leftovers.cc src/cli/map.cc
  src/cli/map_signing.cc src/cli/receipt.cc src/cli/take_over.cc src/coordinator/ledger_store.cc
  src/custody/messages.cc src/custody/receipts/receipt.cc src/custody/recovery/reconciliation.cc
  src/gateway/forwarding/router.cc src/group/replication/repair.cc src/link/core/packet.cc src/link/loan.cc
  src/link/udp_socket.cc src/planner/commits.cc src/planner/lower_bound.cc src/planner/recoding/joint_bound.cc
  src/planner/recoding/session_bound.cc src/planner/stripe_search.cc src/planner/thinnest_cut.cc
  src/protocol/blame/tester.cc tools/adversary/bad_relay.cc tools/lab/banks/submitter.cc)

function(compile_layers_in_units)
  get_directory_property(targets BUILDSYSTEM_TARGETS)
  foreach(target ${targets})
    get_target_property(type ${target} TYPE)
    if(NOT type STREQUAL STATIC_LIBRARY)
      continue()
    endif()
    set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
    target_compile_options(${target} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
    get_target_property(sources ${target} SOURCES)
    foreach(source ${sources})
      cmake_path(GET source PARENT_PATH folder)
      cmake_path(GET folder FILENAME folder)
      math(EXPR files_of_${target}_${folder} "${files_of_${target}_${folder}} + 1")
      math(EXPR unit "(${files_of_${target}_${folder}} - 1) / 12")
      file(STRINGS ${source} macros REGEX "^#define " LIMIT_COUNT 1)
      if(NOT macros AND NOT source IN_LIST RELAYMESH_CLASHING)
        set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${folder}_${unit})
      endif()
    endforeach()
  endforeach()
endfunction()

cmake_language(DEFER CALL compile_layers_in_units)
