find_path(CLP_HEADERS ClpSimplex.hpp PATH_SUFFIXES coin REQUIRED)
target_include_directories(relaymesh_planner SYSTEM PUBLIC ${CLP_HEADERS})

# Static, so that no node loads eight shared libraries for a solver that most never call.
set(solver_libraries Clp CoinUtils lapack blas gfortran z bz2)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  list(APPEND solver_libraries quadmath)
endif()
foreach(library ${solver_libraries})
  find_library(SOLVER_${library} lib${library}.a HINTS ${CMAKE_CXX_IMPLICIT_LINK_DIRECTORIES} REQUIRED)
  target_link_libraries(relaymesh_planner PRIVATE ${SOLVER_${library}})
endforeach()
