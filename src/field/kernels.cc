#include "field/instruction_sets.h"

namespace relaymesh::field {
namespace {

const Kernels*& current() {
  static const Kernels* chosen = supported_kernels().front();
  return chosen;
}

}  // namespace

std::vector<const Kernels*> supported_kernels() {
  std::vector<const Kernels*> supported;
#if defined(__x86_64__)
  if (__builtin_cpu_supports("gfni") && __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl")) {
    supported.push_back(&kGfniKernels);
  }
  if (__builtin_cpu_supports("avx512bw")) supported.push_back(&kAvx512Kernels);
  if (__builtin_cpu_supports("avx2")) supported.push_back(&kAvx2Kernels);
#endif
  supported.push_back(&kPortableKernels);
  return supported;
}

const Kernels& kernels() { return *current(); }
void choose_kernels(const Kernels& chosen) { current() = &chosen; }

}  // namespace relaymesh::field
