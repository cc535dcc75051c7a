#include "crypto/gcm.h"

#if defined(__x86_64__)

#include "crypto/x86.h"

// The library exports these, and its header declares only their twins for older CPUs.
extern "C" {
decltype(aes_gcm_precomp_256_sse) aes_gcm_precomp_256_vaes_avx512;
decltype(aes_gcm_init_256_sse) aes_gcm_init_256_vaes_avx512;
decltype(aes_gcm_enc_256_update_sse) aes_gcm_enc_256_update_vaes_avx512;
decltype(aes_gcm_enc_256_finalize_sse) aes_gcm_enc_256_finalize_vaes_avx512;
decltype(aes_gcm_dec_256_sse) aes_gcm_dec_256_vaes_avx512;
std::remove_pointer_t<aes_gmac_update_t> imb_aes_gmac_update_256_vaes_avx512, imb_aes_gmac_update_256_avx_gen4;
std::remove_pointer_t<aes_gmac_finalize_t> imb_aes_gmac_finalize_256_vaes_avx512, imb_aes_gmac_finalize_256_avx_gen4;
void aes_cntr_128_submit_vaes_avx512(IMB_JOB* job);
void aes_cntr_128_avx(const void* in, const void* iv, const void* keys, void* out, uint64_t bytes, uint64_t iv_bytes);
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
  aes_gmac_update_t hash;
  aes_gmac_finalize_t finish_hash;
  decltype(&aes_cntr_128_avx) count;
};

void count_vaes(const void* in, const void* iv, const void* keys, void* out, uint64_t bytes, uint64_t iv_bytes) {
  IMB_JOB job;
  job.enc_keys = keys;
  job.src = static_cast<const uint8_t*>(in);
  job.dst = static_cast<uint8_t*>(out);
  job.cipher_start_src_offset_in_bytes = 0;
  job.msg_len_to_cipher_in_bytes = bytes;
  job.iv = static_cast<const uint8_t*>(iv);
  job.iv_len_in_bytes = iv_bytes;
  aes_cntr_128_submit_vaes_avx512(&job);
}

constexpr Functions kVaes{aes_gcm_precomp_256_vaes_avx512,       aes_gcm_init_256_vaes_avx512,
                          aes_gcm_enc_256_update_vaes_avx512,    aes_gcm_enc_256_finalize_vaes_avx512,
                          aes_gcm_dec_256_vaes_avx512,           imb_aes_gmac_update_256_vaes_avx512,
                          imb_aes_gmac_finalize_256_vaes_avx512, count_vaes};
constexpr Functions kAvx2{aes_gcm_precomp_256_avx_gen4,       aes_gcm_init_256_avx_gen4,
                          aes_gcm_enc_256_update_avx_gen4,    aes_gcm_enc_256_finalize_avx_gen4,
                          aes_gcm_dec_256_avx_gen4,           imb_aes_gmac_update_256_avx_gen4,
                          imb_aes_gmac_finalize_256_avx_gen4, aes_cntr_128_avx};

class IpsecGcm final : public Gcm {
 public:
  IpsecGcm(const Functions& functions, const Key& key) : functions_(functions) {
    aes_keyexp_256_enc_avx2(key.data(), key_.expanded_keys);
    functions_.precompute(&key_);
  }

  [[nodiscard]] Tag authenticate(const Iv& iv, std::span<const ByteView> runs) const override {
    gcm_context_data context;
    Tag tag;
    const ByteView first = runs.empty() ? ByteView() : runs.front();
    if (runs.size() <= 1) {
      functions_.decrypt(&key_, &context, nullptr, nullptr, 0, iv.data(), first.data(), first.size(), tag.data(),
                         tag.size());
      return tag;
    }
    functions_.begin(&key_, &context, iv.data(), nullptr, 0);
    for (const ByteView run : runs) functions_.hash(&key_, &context, run.data(), run.size());
    functions_.finish_hash(&key_, &context, tag.data(), tag.size());
    return tag;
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
    return equal_secrets(tag, right);
  }

 private:
  const Functions& functions_;
  gcm_key_data key_{};
};

class IpsecCtr final : public Ctr {
 public:
  IpsecCtr(const Functions& functions, const Key& key) : functions_(functions) {
    aes_keyexp_128_enc_avx2(key.data(), round_keys_.data());
  }

  void apply(const Block& first, ByteView bytes, uint8_t* out) override {
    if (!bytes.empty())
      functions_.count(bytes.data(), first.data(), round_keys_.data(), out, bytes.size(), first.size());
  }

 private:
  const Functions& functions_;
  alignas(16) std::array<Block, 11> round_keys_{};
};

template <typename Cipher>
std::unique_ptr<Cipher> make_if_supported(const Key& key) {
  if (aes_width() == AesWidth::kNone) return nullptr;
  return std::make_unique<Cipher>(aes_width() == AesWidth::k512 ? kVaes : kAvx2, key);
}

}  // namespace

std::unique_ptr<Gcm> Gcm::from_ipsec_mb(const Key& key) { return make_if_supported<IpsecGcm>(key); }

std::unique_ptr<Ctr> Ctr::from_ipsec_mb(const Key& key) { return make_if_supported<IpsecCtr>(key); }

}  // namespace relaymesh::crypto

#else

std::unique_ptr<relaymesh::crypto::Gcm> relaymesh::crypto::Gcm::from_ipsec_mb(const Key&) { return nullptr; }
std::unique_ptr<relaymesh::crypto::Ctr> relaymesh::crypto::Ctr::from_ipsec_mb(const Key&) { return nullptr; }

#endif
