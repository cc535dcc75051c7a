# Any build compiles the targets, and only one with Clang's sanitizers can run them.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(fuzz_targets OBJECT EXCLUDE_FROM_ALL ${sources}
            ../custody/fake_channel.cc ../custody/two_banks.cc ../recoding/cities.cc)
target_link_libraries(fuzz_targets PUBLIC test_support GTest::gmock)
compile_in_units(fuzz_targets 8)

if(RELAYMESH_SANITIZE AND CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
  add_executable(fuzz)
  target_link_libraries(fuzz PRIVATE fuzz_targets)
  target_link_options(fuzz PRIVATE -fsanitize=fuzzer)
endif()
