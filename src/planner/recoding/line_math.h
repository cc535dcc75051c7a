#pragma once

#include <boost/align/aligned_allocator.hpp>
#include <span>
#include <vector>

// Arithmetic on lines whose length is a multiple of `kLineStep`. Each result has the same bits with any instruction
// set.

namespace relaymesh::planner::recoding {

inline constexpr size_t kLineStep = 8;

using Lines = std::vector<double, boost::alignment::aligned_allocator<double, kLineStep * sizeof(double)>>;

void add_multiple(std::span<double> to, const double* from, double factor);
/// Adds to each line its entry at `place` times `solved`, in place of that entry. Skips those under `noise`, and
/// gives the count of the rest. The lines are `stride` apart and as long as `solved`, which is left as it is.
size_t substitute(std::span<double> lines, size_t stride, std::span<const double> solved, size_t place, double noise);
void add_squares(std::span<double> to, const double* from);
double sum_of_squares(std::span<const double> line);

}  // namespace relaymesh::planner::recoding
