#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <string_view>
#include <vector>

namespace relaymesh::custody {

/// Says which of a history's pages on the disk may hold an id, in a little over four bytes for each. It never misses
/// one, and for each million ids it names a wrong page about once in 30,000 look-ups.
class IdIndex {
 public:
  /// Of a SHA-256, so that a peer cannot choose many ids with one key.
  static constexpr int kKeyBits = 35;
  /// Merging runs up to this size takes a few milliseconds.
  static constexpr uint64_t kMostPagesInRun = 8192;

  struct Item {
    uint64_t key : kKeyBits;
    uint64_t page : 64 - kKeyBits;  ///< From the first of those being added.
  };

  static uint64_t key_of(std::string_view id);

  void add(uint64_t first_page, uint64_t pages, std::span<const Item> items);
  /// Some of those pages may still be named afterwards.
  void drop_before(uint64_t page);
  /// The latest first.
  [[nodiscard]] std::vector<uint64_t> pages_with(uint64_t key) const;

 private:
  /// Items in buckets by the top bits of their keys. A slot has the rest of the key, and then the page. Twice the pages
  /// need a bit more, and have twice the buckets, so a slot always has 32 bits and runs merge with no loss.
  struct Run {
    uint64_t first_page = 0;
    uint64_t pages = 0;
    int page_bits = 0;
    /// Of each bucket, and the end of the last.
    std::vector<uint32_t> starts;
    std::vector<uint32_t> slots;

    [[nodiscard]] int rest_bits() const { return 32 - page_bits; }
    template <typename Visit>
    void for_each(Visit visit) const;
  };

  /// `for_each(visit)` calls `visit(key, page)` for the same items each time.
  template <typename ForEach>
  static Run build(uint64_t first_page, uint64_t pages, ForEach for_each);

  /// The oldest first. The newest are merged whenever they are of a size.
  std::deque<Run> runs_;
};

}  // namespace relaymesh::custody
