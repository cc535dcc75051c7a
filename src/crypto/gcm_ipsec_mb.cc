#include "crypto/gcm.h"

#if defined(__x86_64__)

#include <cpuid.h>

// Without this the header leaves the expanded key unaligned.
#define LINUX
#include <intel-ipsec-mb.h>

// The library exports these, and its header declares only their twins for older CPUs.
extern "C" {
decltype(aes_gcm_precomp_256_sse) aes_gcm_precomp_256_vaes_avx512;
decltype(aes_gcm_init_256_sse) aes_gcm_init_256_vaes_avx512;
decltype(aes_gcm_enc_256_update_sse) aes_gcm_enc_256_update_vaes_avx512;
decltype(aes_gcm_enc_256_finalize_sse) aes_gcm_enc_256_finalize_vaes_avx512;
decltype(aes_gcm_dec_256_sse) aes_gcm_dec_256_vaes_avx512;
}

namespace relaymesh::crypto {
namespace {

/// Named one by one, since the library's own table of functions would link every cipher that it has: 12 MB.
struct Functions {
  aes_gcm_precomp_t precompute;
  aes_gcm_init_t begin;
  aes_gcm_enc_dec_update_t encrypt;
  aes_gcm_enc_dec_finalize_t finish;
  aes_gcm_enc_dec_t decrypt;
};

constexpr Functions kVaes{aes_gcm_precomp_256_vaes_avx512, aes_gcm_init_256_vaes_avx512,
                          aes_gcm_enc_256_update_vaes_avx512, aes_gcm_enc_256_finalize_vaes_avx512,
                          aes_gcm_dec_256_vaes_avx512};
constexpr Functions kAvx2{aes_gcm_precomp_256_avx_gen4, aes_gcm_init_256_avx_gen4, aes_gcm_enc_256_update_avx_gen4,
                          aes_gcm_enc_256_finalize_avx_gen4, aes_gcm_dec_256_avx_gen4};

const Functions* functions_for_this_cpu() {
  if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("pclmul") || !__builtin_cpu_supports("avx2") ||
      !__builtin_cpu_supports("bmi2")) {
    return nullptr;
  }
  std::array<unsigned, 4> leaf{};
  __get_cpuid_count(7, 0, leaf.data(), &leaf[1], &leaf[2], &leaf[3]);
  const bool vaes = (leaf[2] & bit_VAES) != 0 && __builtin_cpu_supports("vpclmulqdq") &&
                    __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
                    __builtin_cpu_supports("avx512vl");
  return vaes ? &kVaes : &kAvx2;
}

class IpsecGcm final : public Gcm {
 public:
  IpsecGcm(const Functions& functions, const Key& key) : functions_(functions) {
    aes_keyexp_256_enc_avx2(key.data(), key_.expanded_keys);
    functions_.precompute(&key_);
  }

  Tag encrypt(const Iv& iv, ByteView associated, std::span<const ByteView> pieces, uint8_t* out) const override {
    gcm_context_data context;
    functions_.begin(&key_, &context, iv.data(), associated.data(), associated.size());
    for (ByteView piece : pieces) {
      if (!piece.empty()) functions_.encrypt(&key_, &context, out, piece.data(), piece.size());
      out += piece.size();
    }
    Tag tag;
    functions_.finish(&key_, &context, tag.data(), tag.size());
    return tag;
  }

  bool decrypt(const Iv& iv, ByteView associated, ByteView text, ByteView tag, uint8_t* out) const override {
    gcm_context_data context;
    Tag right;
    functions_.decrypt(&key_, &context, out, text.data(), text.size(), iv.data(), associated.data(), associated.size(),
                       right.data(), right.size());
    return equal_secrets(tag, std::span(right).first(tag.size()));
  }

 private:
  const Functions& functions_;
  gcm_key_data key_{};
};

}  // namespace

std::unique_ptr<Gcm> Gcm::from_ipsec_mb(const Key& key) {
  static const Functions* const functions = functions_for_this_cpu();
  if (functions == nullptr) return nullptr;
  return std::make_unique<IpsecGcm>(*functions, key);
}

}  // namespace relaymesh::crypto

#else

std::unique_ptr<relaymesh::crypto::Gcm> relaymesh::crypto::Gcm::from_ipsec_mb(const Key&) { return nullptr; }

#endif
