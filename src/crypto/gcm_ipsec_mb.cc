#include "crypto/gcm.h"

#if defined(__x86_64__)

// Without this the header leaves the expanded key unaligned.
#define LINUX
#include <intel-ipsec-mb.h>

#include "base/check.h"

namespace relaymesh::crypto {
namespace {

/// Only its table of GCM functions is used, and those keep no state in it, so all threads share one.
IMB_MGR* manager() {
  static IMB_MGR* const instance = []() -> IMB_MGR* {
    if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("pclmul") || !__builtin_cpu_supports("sse4.2")) {
      return nullptr;
    }
    IMB_MGR* made = alloc_mb_mgr(0);
    RM_CHECK(made != nullptr);
    init_mb_mgr_auto(made, nullptr);
    RM_CHECK(imb_get_errno(made) == 0);
    return made;
  }();
  return instance;
}

class IpsecGcm final : public Gcm {
 public:
  IpsecGcm(IMB_MGR* manager, const Key& key) : manager_(manager) { IMB_AES256_GCM_PRE(manager_, key.data(), &key_); }

  Tag encrypt(const Iv& iv, ByteView associated, std::span<const ByteView> pieces, uint8_t* out) const override {
    gcm_context_data context;
    IMB_AES256_GCM_INIT(manager_, &key_, &context, iv.data(), associated.data(), associated.size());
    for (ByteView piece : pieces) {
      if (!piece.empty()) IMB_AES256_GCM_ENC_UPDATE(manager_, &key_, &context, out, piece.data(), piece.size());
      out += piece.size();
    }
    Tag tag;
    IMB_AES256_GCM_ENC_FINALIZE(manager_, &key_, &context, tag.data(), tag.size());
    return tag;
  }

  bool decrypt(const Iv& iv, ByteView associated, ByteView text, ByteView tag, uint8_t* out) const override {
    gcm_context_data context;
    Tag right;
    IMB_AES256_GCM_DEC(manager_, &key_, &context, out, text.data(), text.size(), iv.data(), associated.data(),
                       associated.size(), right.data(), right.size());
    return equal_secrets(tag, std::span(right).first(tag.size()));
  }

 private:
  IMB_MGR* manager_;
  gcm_key_data key_{};
};

}  // namespace

std::unique_ptr<Gcm> Gcm::from_ipsec_mb(const Key& key) {
  if (manager() == nullptr) return nullptr;
  return std::make_unique<IpsecGcm>(manager(), key);
}

}  // namespace relaymesh::crypto

#else

std::unique_ptr<relaymesh::crypto::Gcm> relaymesh::crypto::Gcm::from_ipsec_mb(const Key&) { return nullptr; }

#endif
