#pragma once

#include <cstdint>

#if defined(__x86_64__)
#include <cpuid.h>

#include <array>

// Without this the header leaves the expanded key unaligned.
#define LINUX
#include <intel-ipsec-mb.h>
#endif

namespace relaymesh::crypto {

/// The widest vectors, in bits, on which this CPU has AES and carry-less multiplication. None without AVX2.
enum class AesWidth : uint8_t { kNone, k128, k256, k512 };

inline AesWidth aes_width() {
#if defined(__x86_64__)
  // Once, since a virtual machine traps `cpuid`.
  static const AesWidth width = [] {
    if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("pclmul") || !__builtin_cpu_supports("avx2") ||
        !__builtin_cpu_supports("bmi2")) {
      return AesWidth::kNone;
    }
    std::array<unsigned, 4> leaf{};
    __get_cpuid_count(7, 0, leaf.data(), &leaf[1], &leaf[2], &leaf[3]);
    if ((leaf[2] & bit_VAES) == 0 || !__builtin_cpu_supports("vpclmulqdq")) return AesWidth::k128;
    return __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
                   __builtin_cpu_supports("avx512vl")
               ? AesWidth::k512
               : AesWidth::k256;
  }();
  return width;
#else
  return AesWidth::kNone;
#endif
}

}  // namespace relaymesh::crypto
