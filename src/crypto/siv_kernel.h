#pragma once

#include <memory>

#include "crypto/hash.h"

namespace relaymesh::crypto {

/// The arithmetic of `Siv`, on texts that are in one piece. One thread at a time.
class SivKernel {
 public:
  struct Keys {
    Key hash;
    Key tag;
    Key text;
  };
  /// `out` takes the encrypted text and then the tag. It starts at the text's first byte, or overlaps no text.
  struct Message {
    uint64_t nonce;
    ByteView text;
    uint8_t* out;
  };

  /// A pass of the fastest GMAC, and one of the fastest counter mode. It runs anywhere.
  static std::unique_ptr<SivKernel> in_two_passes(const Keys& keys);
  /// Null on a CPU that lacks VAES on 512 bits.
  static std::unique_ptr<SivKernel> in_one_pass(const Keys& keys);
  /// Null on a CPU that lacks VAES on 256 bits.
  static std::unique_ptr<SivKernel> in_one_narrow_pass(const Keys& keys);

  virtual ~SivKernel() = default;

  virtual void seal(std::span<const Message> messages) = 0;
  /// Decrypts under the tag that was claimed, and returns the one that is right.
  virtual uint64_t open(uint64_t nonce, uint64_t tag, ByteView encrypted, uint8_t* out) = 0;
};

}  // namespace relaymesh::crypto
