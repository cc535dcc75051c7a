# Libraries that any layer may use. One that a single layer needs is named in that layer's layer.cmake.
# Cryptography, decompression and whatever is under the LGPL are the system's shared libraries, so that its updates
# reach them. Any other is built in, and has its line in packaging/built-in-libraries.txt.
find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(spdlog REQUIRED)  # Only its headers are used, and those of {fmt}.
find_library(BOOST_JSON libboost_json.a REQUIRED)
find_library(SHARED_SODIUM sodium REQUIRED)

add_library(relaymesh_common INTERFACE)
target_include_directories(relaymesh_common INTERFACE ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(relaymesh_common INTERFACE RELAYMESH_VERSION="${PROJECT_VERSION}" SPDLOG_FMT_EXTERNAL)
target_link_libraries(relaymesh_common INTERFACE Boost::headers ${BOOST_JSON} ${SHARED_SODIUM} Threads::Threads)
