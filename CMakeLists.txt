cmake_minimum_required(VERSION 3.25)
project(relaymesh VERSION 0.7.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

option(RELAYMESH_TESTS "Build the tests" ON)
option(RELAYMESH_BENCHMARKS "Build the benchmarks" OFF)
option(RELAYMESH_SANITIZE "Build with ASan and UBSan" OFF)
option(RELAYMESH_SANITIZE_THREADS "Build with ThreadSanitizer" OFF)

include(cmake/toolchain.cmake)
include(cmake/dependencies.cmake)
include(cmake/units.cmake)
include(cmake/layers.cmake)

add_layers()

add_executable(relaymesh src/main.cc)
target_link_libraries(relaymesh PRIVATE relaymesh_cli)

# The lab and its attackers stay out of the program that banks run. `relaymesh lab` starts this one, from beside it.
add_executable(relaymesh-lab tools/lab_main.cc)
target_link_libraries(relaymesh-lab PRIVATE relaymesh_lab)
add_dependencies(relaymesh relaymesh-lab)

add_subdirectory(packaging)

if(RELAYMESH_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()

if(RELAYMESH_BENCHMARKS)
  file(GLOB benchmarks CONFIGURE_DEPENDS bench/*/CMakeLists.txt)
  foreach(benchmark ${benchmarks})
    cmake_path(GET benchmark PARENT_PATH folder)
    add_subdirectory(${folder})
  endforeach()
endif()
