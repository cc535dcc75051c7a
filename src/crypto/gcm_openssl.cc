#include <openssl/evp.h>

#include <climits>

#include "base/check.h"
#include "crypto/gcm.h"

namespace relaymesh::crypto {
namespace {

using CipherContext = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

/// Without `out`, the bytes are associated data.
void update(const CipherContext& context, ByteView bytes, uint8_t* out) {
  if (bytes.empty()) return;
  int written = 0;
  RM_CHECK(bytes.size() <= INT_MAX);
  RM_CHECK(EVP_CipherUpdate(context.get(), out, &written, bytes.data(), static_cast<int>(bytes.size())) == 1);
}

/// One message, in one direction.
class Pass {
 public:
  Pass(const Key& key, const Gcm::Iv& iv, bool encrypting) {
    static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr);
    RM_CHECK(context_ && EVP_CipherInit_ex2(context_.get(), cipher, key.data(), iv.data(), encrypting, nullptr) == 1);
  }

  void add(ByteView bytes, uint8_t* out) { update(context_, bytes, out); }

  Gcm::Tag make_tag() {
    Gcm::Tag tag;
    RM_CHECK(finish() && EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()) == 1);
    return tag;
  }

  bool check_tag(ByteView tag) {
    RM_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, tag.size(), to_bytes(tag).data()) == 1);
    return finish();
  }

 private:
  bool finish() {
    std::array<uint8_t, EVP_MAX_BLOCK_LENGTH> rest;
    int written = 0;
    return EVP_CipherFinal_ex(context_.get(), rest.data(), &written) == 1;
  }

  CipherContext context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

class OpensslGcm final : public Gcm {
 public:
  explicit OpensslGcm(const Key& key) : key_(key) {}

  [[nodiscard]] Tag authenticate(const Iv& iv, std::span<const ByteView> runs) const override {
    Pass pass(key_, iv, true);
    for (const ByteView run : runs) pass.add(run, nullptr);
    return pass.make_tag();
  }

  Tag encrypt(const Iv& iv, ByteView associated, std::span<const ByteView> pieces, uint8_t* out) const override {
    Pass pass(key_, iv, true);
    pass.add(associated, nullptr);
    for (ByteView piece : pieces) {
      pass.add(piece, out);
      out += piece.size();
    }
    return pass.make_tag();
  }

  bool decrypt(const Iv& iv, ByteView associated, ByteView text, ByteView tag, uint8_t* out) const override {
    Pass pass(key_, iv, false);
    pass.add(associated, nullptr);
    pass.add(text, out);
    return pass.check_tag(tag);
  }

 private:
  Key key_;
};

class OpensslCtr final : public Ctr {
 public:
  explicit OpensslCtr(const Key& key) {
    RM_CHECK(context_ && EVP_EncryptInit_ex2(context_.get(), EVP_aes_128_ctr(), key.data(), nullptr, nullptr) == 1);
  }

  void apply(const Block& first, ByteView bytes, uint8_t* out) override {
    RM_CHECK(EVP_EncryptInit_ex2(context_.get(), nullptr, nullptr, first.data(), nullptr) == 1);
    update(context_, bytes, out);
  }

 private:
  CipherContext context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

}  // namespace

std::unique_ptr<Ctr> Ctr::from_openssl(const Key& key) { return std::make_unique<OpensslCtr>(key); }

std::unique_ptr<Gcm> Gcm::from_openssl(const Key& key) { return std::make_unique<OpensslGcm>(key); }

}  // namespace relaymesh::crypto
