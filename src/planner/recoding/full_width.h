#pragma once

// Runs a loop with the widest vectors that the processor has. The planner is built without fused multiplies, so each
// width gives the same numbers.

namespace relaymesh::planner::recoding {

#ifdef __x86_64__
template <typename Loop>
__attribute__((target("avx512f"), flatten)) auto with_avx512(Loop loop) {
  return loop();
}

template <typename Loop>
__attribute__((target("avx2"), flatten)) auto with_avx2(Loop loop) {
  return loop();
}
#endif

template <typename Loop>
auto at_full_width(Loop loop) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512f")) return with_avx512(loop);
  if (__builtin_cpu_supports("avx2")) return with_avx2(loop);
#endif
  return loop();
}

}  // namespace relaymesh::planner::recoding
