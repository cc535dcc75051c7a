# Debian's Python, whatever comes first on the PATH.
set(Python3_ROOT_DIR /usr)
find_package(GTest REQUIRED)
find_library(RAPIDCHECK rapidcheck REQUIRED)

# Fakes and fixtures that several test programs share.
file(GLOB support CONFIGURE_DEPENDS support/*.cc)
add_library(test_support STATIC ${support})
target_include_directories(test_support PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_definitions(test_support PUBLIC RELAYMESH_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
target_link_libraries(test_support PUBLIC relaymesh_cli)

# A folder with its own CMakeLists.txt builds itself. Any other folder's *_test.cc files are one test program.
file(GLOB folders CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *)
foreach(folder ${folders})
  file(GLOB tests CONFIGURE_DEPENDS ${folder}/*_test.cc)
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${folder}/CMakeLists.txt)
    add_subdirectory(${folder})
  elseif(tests)
    file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cc)
    add_executable(${folder}_test ${sources})
    target_link_libraries(${folder}_test PRIVATE test_support GTest::gmock GTest::gtest_main ${RAPIDCHECK})
    add_test(NAME ${folder} COMMAND ${folder}_test)
  endif()
endforeach()
