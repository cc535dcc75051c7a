#include "group/network/message_cipher.h"

#include "base/codec.h"

namespace relaymesh::node {

using crypto::Aead;

MessageCipher::MessageCipher(const crypto::Key& secret, uint64_t bytes_per_key)
    : secret_(secret), aead_(crypto::derive_key(secret, "members key")), bytes_per_key_(bytes_per_key) {}

Buffer MessageCipher::seal(std::span<const Buffer> pieces) {
  const auto length = static_cast<uint32_t>(size_of(pieces) + Aead::kOverheadBytes);
  Buffer record = Buffer::allocate(kLengthBytes + length);
  std::copy_n(Writer().fixed(length).view().data(), kLengthBytes, record.writable().data());
  std::vector<ByteView> views(pieces.size());
  std::ranges::transform(pieces, views.begin(), &Buffer::view);
  aead_.seal(messages_, {}, views, record.writable().subspan(kLengthBytes));
  count(length);
  return record;
}

std::optional<Buffer> MessageCipher::open(Buffer sealed) {
  if (sealed.size() < Aead::kOverheadBytes) return std::nullopt;
  const size_t size = sealed.size() - Aead::kOverheadBytes;
  if (!aead_.open(messages_, {}, sealed.view(), sealed.writable().first(size))) return std::nullopt;
  count(sealed.size());
  return sealed.slice(0, size);
}

void MessageCipher::count(size_t sealed_bytes) {
  ++messages_;
  bytes_ += sealed_bytes;
  if (bytes_ >= bytes_per_key_) *this = MessageCipher(crypto::derive_key(secret_, "members next"), bytes_per_key_);
}

}  // namespace relaymesh::node
