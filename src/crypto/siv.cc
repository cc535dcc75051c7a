#include "crypto/siv.h"

#include <algorithm>

#include "base/check.h"
#include "crypto/gcm.h"

namespace relaymesh::crypto {
namespace {

constexpr size_t kBlockBytes = std::tuple_size_v<Ctr::Block>;

/// It is made in one register: a load waits long for several small stores.
Ctr::Block first_counter(uint64_t nonce, uint64_t tag) {
  using Words = uint64_t __attribute__((vector_size(kBlockBytes)));
  return std::bit_cast<Ctr::Block>(Words{nonce ^ tag << 32, tag >> 32});
}

class TwoPasses final : public SivKernel {
 public:
  explicit TwoPasses(const Keys& keys)
      : hash_(Gcm::fastest(keys.hash)), tag_cipher_(Ctr::fastest(keys.tag)), text_cipher_(Ctr::fastest(keys.text)) {}

  void seal(std::span<const Message> messages) override {
    for (const auto& [nonce, text, out] : messages) {
      const uint64_t tag = tag_of(nonce, text);
      text_cipher_->apply(first_counter(nonce, tag), text, out);
      std::memcpy(out + text.size(), &tag, sizeof tag);
    }
  }

  uint64_t open(uint64_t nonce, uint64_t tag, ByteView encrypted, uint8_t* out) override {
    text_cipher_->apply(first_counter(nonce, tag), encrypted, out);
    return tag_of(nonce, {out, encrypted.size()});
  }

 private:
  uint64_t tag_of(uint64_t nonce, ByteView text) {
    // Two blocks, since every kernel is slower at less.
    static constexpr std::array<uint8_t, 2 * kBlockBytes> kZeros{};
    std::array<uint64_t, 4> stream{};
    tag_cipher_->apply(hash_->authenticate(Gmac::iv_of(nonce), {&text, 1}), kZeros,
                       reinterpret_cast<uint8_t*>(stream.data()));
    return stream.front();
  }

  std::unique_ptr<Gmac> hash_;
  std::unique_ptr<Ctr> tag_cipher_;
  std::unique_ptr<Ctr> text_cipher_;
};

}  // namespace

std::unique_ptr<SivKernel> SivKernel::in_two_passes(const Keys& keys) { return std::make_unique<TwoPasses>(keys); }

Siv::Siv(const Key& secret) {
  const SivKernel::Keys keys{derive_key(secret, "siv hash"), derive_key(secret, "siv tag"),
                             derive_key(secret, "siv text")};
  kernel_ = SivKernel::in_one_pass(keys);
  if (!kernel_) kernel_ = SivKernel::in_one_narrow_pass(keys);
  if (!kernel_) kernel_ = SivKernel::in_two_passes(keys);
}

void Siv::seal(uint64_t nonce, std::span<const ByteView> pieces, MutableBytes out) {
  size_t size = 0;
  for (const ByteView piece : pieces) size += piece.size();
  RM_CHECK(out.size() == size + kOverheadBytes);
  uint8_t* end = out.data();
  for (const ByteView piece : pieces) end = std::copy(piece.begin(), piece.end(), end);
  kernel_->seal(std::array{SivKernel::Message{nonce, out.first(size), out.data()}});
}

bool Siv::open(uint64_t nonce, ByteView sealed, MutableBytes out) {
  if (sealed.size() != out.size() + kOverheadBytes) return false;
  uint64_t tag = 0;
  std::memcpy(&tag, sealed.data() + out.size(), sizeof tag);
  // One word, so the time that this takes tells nothing.
  return tag == kernel_->open(nonce, tag, sealed.first(out.size()), out.data());
}

}  // namespace relaymesh::crypto
