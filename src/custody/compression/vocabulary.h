#pragma once

#include <array>
#include <set>
#include <vector>

#include "custody/compression/blocks.h"

// All the words that zstd may see. They are public and fixed, so an outsider who wraps a secret as a tag has made no
// markup. Only senders use them, so a release may add words, but a secret that is part of a word can be guessed.

namespace relaymesh::custody::markup {

/// The names of elements and attributes, and the prefixes of namespaces.
class Vocabulary {
 public:
  static const Vocabulary& get();

  /// The name has no zero byte, and `kSlackBytes` after it.
  [[gnu::always_inline]] bool has(const uint8_t* name, size_t bytes) const {
    if (bytes > sizeof(Key)) [[unlikely]] {
      return long_names_.contains(as_text(ByteView(name, bytes)));
    }
    const uint8_t* const mask = &kMasks[sizeof(Key) - bytes];
    const Key key{word_at(name) & word_at(mask), word_at(name + 8) & word_at(mask + 8)};
    return slots_[slot_of(key)][0] != 0;
  }

 private:
  /// A short name, padded with zeros.
  using Key = std::array<uint64_t, 2>;
  /// So sparse that the first slot nearly always decides.
  static constexpr int kSlotBits = 14;
  static constexpr std::array<uint8_t, 2 * sizeof(Key)> kMasks{255, 255, 255, 255, 255, 255, 255, 255,
                                                               255, 255, 255, 255, 255, 255, 255, 255};

  Vocabulary();

  static uint64_t word_at(const uint8_t* bytes) {
    uint64_t word = 0;
    std::memcpy(&word, bytes, sizeof word);
    return word;
  }

  /// The slot that has the key, or else the empty one that would.
  [[nodiscard, gnu::always_inline]] size_t slot_of(Key key) const {
    size_t slot = (key[0] + std::rotl(key[1], 4)) * 0x9e3779b97f4a7c15 >> (64 - kSlotBits);
    while (((slots_[slot][0] ^ key[0]) | (slots_[slot][1] ^ key[1])) != 0 && slots_[slot][0] != 0) [[unlikely]] {
        slot = (slot + 1) % slots_.size();
      }
    return slot;
  }

  std::array<Key, 1 << kSlotBits> slots_{};
  std::set<std::string_view> long_names_;
};

/// All the vocabulary's names.
std::vector<std::string_view> public_names();

/// How much of the URI of a namespace or an algorithm is public: all, none, or all but a message's number and version.
size_t public_uri_bytes(std::string_view uri);

/// Of the XML declaration that the text begins with. Zero unless it has only the usual words.
size_t public_declaration_bytes(std::string_view text);

}  // namespace relaymesh::custody::markup
