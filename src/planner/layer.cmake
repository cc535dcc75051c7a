find_path(CLP_HEADERS ClpSimplex.hpp PATH_SUFFIXES coin REQUIRED)
target_include_directories(relaymesh_planner SYSTEM PUBLIC ${CLP_HEADERS})

# Static, since the system's choice of BLAS may start threads in every node, or round differently on each.
set(solver_libraries Clp CoinUtils lapack blas)
foreach(library ${solver_libraries})
  find_library(SOLVER_${library} lib${library}.a HINTS ${CMAKE_CXX_IMPLICIT_LINK_DIRECTORIES} REQUIRED)
  target_link_libraries(relaymesh_planner PRIVATE ${SOLVER_${library}})
endforeach()
target_link_libraries(relaymesh_planner PRIVATE gfortran z bz2)

# Every machine must round alike, or coordinators would give different advice.
target_compile_options(relaymesh_planner PRIVATE -ffp-contract=off)
