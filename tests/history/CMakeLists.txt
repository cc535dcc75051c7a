find_package(Python3 REQUIRED COMPONENTS Interpreter)
add_test(NAME history_judge COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/judge_test.py)

function(add_history_test name program)
  add_test(NAME ${name} COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/check.py lab ${ARGN})
  set_tests_properties(${name} PROPERTIES ENVIRONMENT RELAYMESH=${program} PROCESSORS 2 COST 200 TIMEOUT 900 SKIP_RETURN_CODE 77)
endfunction()

# A machine that runs the tests may be slow, so here a failover only has to happen.
set(group --members 3 --seconds 0 --resume-seconds 60)
add_history_test(history_lab $<TARGET_FILE:relaymesh> --resume-seconds 60)
add_history_test(history_group $<TARGET_FILE:relaymesh> ${group})
add_history_test(history_sites $<TARGET_FILE:relaymesh> --members 4 --sites 2 --witness --seconds 0 --resume-seconds 60)
add_library(slow_disk MODULE slow_disk.cc)
add_library(unsynced MODULE unsynced.cc)
# They are loaded into etcd and the system's tools too.
set_target_properties(slow_disk unsynced
                      PROPERTIES COMPILE_OPTIONS "" LINK_OPTIONS "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_history_test(history_takeovers $<TARGET_FILE:relaymesh>
                 --members 4 --sites 2 --witness --takeovers --seconds 0 --resume-seconds 60)
add_history_test(history_refill $<TARGET_FILE:relaymesh> ${group} --bystanders --only wipe --spared-seconds 60)
add_history_test(history_founding $<TARGET_FILE:relaymesh> --founding --seconds 0 --resume-seconds 60)
add_history_test(history_workers $<TARGET_FILE:relaymesh> --workers 4 --seconds 0 --resume-seconds 60)
add_history_test(history_workers_founding $<TARGET_FILE:relaymesh> --workers 4 --founding --seconds 0 --resume-seconds 60)
add_history_test(history_workers_group $<TARGET_FILE:relaymesh> ${group} --workers 4 --only kill stop pause wipe)
add_test(NAME history_crash COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/crash_test.py)
set_tests_properties(history_crash PROPERTIES ENVIRONMENT RELAYMESH=$<TARGET_FILE:relaymesh> PROCESSORS 2 TIMEOUT 900)
if(RELAYMESH_SANITIZE)
  # Ten sanitized members use two cores on average, and more whenever shards move.
  set_tests_properties(history_sites history_takeovers PROPERTIES PROCESSORS 4)
  return()
endif()

# This one holds each single failure to the promised 2 s, so it shares no processor and no disk.
add_history_test(history_failovers $<TARGET_FILE:relaymesh> --members 3 --seconds 0
                 --only kill stop pause cut wipe rollback etcd-kill)
set_tests_properties(history_failovers PROPERTIES RUN_SERIAL TRUE LABELS alone)
set_property(TEST history_failovers APPEND PROPERTY ENVIRONMENT TMPDIR=/dev/shm)

add_history_test(history_power_cuts $<TARGET_FILE:relaymesh> --power-cuts --seconds 0 --resume-seconds 60 --seed 2)
add_history_test(history_group_power_cuts $<TARGET_FILE:relaymesh> ${group} --power-cuts --only kill blackout old-term)
add_history_test(history_channels $<TARGET_FILE:relaymesh> --channels pay --seconds 0 --resume-seconds 60)
add_history_test(history_group_channels $<TARGET_FILE:relaymesh> ${group} --channels pay --only kill wipe rollback)
add_history_test(history_instant $<TARGET_FILE:relaymesh> --workers 2 --channels pay --instant pay --seconds 0 --resume-seconds 60)
add_history_test(history_upgrade $<TARGET_FILE:relaymesh> --upgrade --channels pay --seconds 0 --resume-seconds 60)
add_history_test(history_group_upgrade_to_stopping $<TARGET_FILE:relaymesh> ${group} --upgrade 0.6.0 --channels pay --instant pay --only wipe)
add_history_test(history_upgrade_with_workers $<TARGET_FILE:relaymesh> --upgrade --workers 4 --seconds 0 --resume-seconds 60)
add_history_test(history_group_upgrade $<TARGET_FILE:relaymesh> ${group} --upgrade --channels pay --seed 2
                 --only kill pause wipe rollback remove)

# The lab's program runs the nodes, and `relaymesh` takes it from its own folder.
include(../planted_bugs.cmake)
file(GLOB bugs CONFIGURE_DEPENDS bugs/*.cmake)
foreach(bug ${bugs})
  add_planted_bug(${bug} relaymesh_lab)
  set(folder ${CMAKE_CURRENT_BINARY_DIR}/${name})
  target_sources(planted_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tools/lab_main.cc)
  set_target_properties(planted_${name} PROPERTIES OUTPUT_NAME relaymesh-lab RUNTIME_OUTPUT_DIRECTORY ${folder})
  add_custom_target(${name} ALL ${CMAKE_COMMAND} -E copy_if_different $<TARGET_FILE:relaymesh> ${folder}
                    DEPENDS relaymesh planted_${name})
  add_history_test(history_${name} ${folder}/relaymesh ${group} --only ${episode} --expect ${checker})
  # A bug shows only between a cut and its owner's stepping down. One sync of a busy disk can take all of that time.
  set_property(TEST history_${name} APPEND PROPERTY ENVIRONMENT TMPDIR=/dev/shm)
endforeach()
