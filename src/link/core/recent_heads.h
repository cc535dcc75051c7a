#pragma once

#include <array>
#include <vector>

#include "wire/link.h"

namespace relaymesh::io {

/// Header compression for one direction of a link. A small frame mostly repeats the route, plan and clock of an earlier
/// one, so it names that one and leaves out the bytes that are the same. Each end keeps one of these, and passes every
/// frame through it in order. docs/contributors/links.md gives the layout.
class RecentHeads {
 public:
  /// What a frame grows by if it repeats nothing.
  static constexpr size_t kMostAddedBytes = 2;

  /// Unless it `saves`, it leaves nothing out.
  void abridge(wire::Frame& frame, bool saves = true);
  /// Takes any bytes. Empty if they are malformed.
  Buffer restore(const Buffer& abridged);

 private:
  /// The front of a frame, padded with zeros.
  using Head = std::array<uint8_t, 112>;
  /// The front of that. They lie together, so that a search touches little memory.
  using Key = std::array<uint8_t, 16>;

  [[nodiscard]] uint8_t slot_most_like(const Head& head) const;
  [[nodiscard]] Head head_in(uint8_t slot) const { return slot < heads_.size() ? heads_[slot] : Head{}; }
  static Head head_of(ByteView first, ByteView rest = {});
  void remember(const Head& head);

  std::vector<Head> heads_;
  std::vector<Key> keys_;
  size_t next_slot_ = 0;
};

}  // namespace relaymesh::io
