add_compile_options(-Wall -Wextra -Wno-missing-field-initializers $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict> -ffunction-sections)
# Messages name a source file as the repository does, so a build is the same in any folder, and can be cached.
add_compile_options(-fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)
add_link_options(-Wl,--gc-sections -Wl,--as-needed)

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CMAKE_COMMAND} -E env CCACHE_BASEDIR=${CMAKE_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE})
endif()
find_program(MOLD mold)
if(MOLD)
  # With start-up code kept together, as other linkers keep it, a relay maps 2.5 MB less.
  add_link_options(-fuse-ld=mold -Wl,-z,keep-text-section-prefix)
endif()

if(RELAYMESH_SANITIZE)
  add_compile_options(-O1 -fsanitize=address,undefined -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=address,undefined)
  if(CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
    # The counters that guide libFuzzer, so that one build serves the tests and the fuzzers.
    add_compile_options(-fsanitize-coverage=inline-8bit-counters,pc-table)
  endif()
elseif(RELAYMESH_SANITIZE_THREADS)
  add_compile_options(-O1 -fsanitize=thread)
  add_link_options(-fsanitize=thread)
else()
  # A process then maps only the parts that it uses.
  add_link_options(-static-libstdc++ -static-libgcc)
endif()
