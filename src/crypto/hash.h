#pragma once

#include <array>
#include <initializer_list>
#include <memory>

#include "base/bytes.h"

namespace relaymesh::crypto {

using Digest = std::array<uint8_t, 32>;
/// A symmetric secret.
using Key = std::array<uint8_t, 32>;
using ShortMac = std::array<uint8_t, 8>;

Digest sha256(ByteView bytes);

class Sha256 {
 public:
  /// The state after a whole number of 64-byte blocks, from which hashing can go on in another process.
  using Midstate = std::array<uint8_t, 32>;

  Sha256();
  Sha256(const Midstate& midstate, uint64_t hashed_bytes);
  Sha256(Sha256&&) noexcept;
  Sha256& operator=(Sha256&&) noexcept;
  ~Sha256();

  void update(ByteView bytes);
  [[nodiscard]] Midstate midstate() const;
  Digest finish();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

/// An independent key for each label and context.
Key derive_key(const Key& secret, std::string_view label, ByteView context = {});

/// SipHash-2-4, for short messages that each hop checks.
ShortMac short_mac(const Key& key, ByteView message);

/// Takes the same time wherever the two differ.
bool equal_secrets(ByteView a, ByteView b);

}  // namespace relaymesh::crypto
