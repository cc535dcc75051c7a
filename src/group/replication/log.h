#pragma once

#include <deque>
#include <string>
#include <vector>

#include "base/buffer.h"

namespace relaymesh::group {

/// One call that changed a store's disk. Making the same calls on another disk leaves a store there that is as the
/// first would be after a crash at that point.
struct Operation {
  enum class Kind : uint8_t {
    kCreate = 0,
    kWrite = 1,
    kDiscard = 2,
    kRename = 3,
    kRemove = 4,
    kSync = 5,
    kSyncNames = 6,
    kMark = 7  ///< Changes no file.
  };

  Kind kind = Kind::kCreate;
  std::string name;
  std::string new_name;
  uint64_t offset = 0;
  uint64_t discarded_bytes = 0;
  Buffer bytes;
  bool is_uncached = false;  ///< The file is from `Disk::open_uncached`.

  [[nodiscard]] bool syncs() const { return kind == Kind::kSync || kind == Kind::kSyncNames; }
  /// A holder syncs its position after it. A job ends in one of these if it syncs at all, and the sync of an uncached
  /// file is seldom its last.
  [[nodiscard]] bool marks() const { return kind == Kind::kMark || (syncs() && !is_uncached); }
  /// How far it moves a position on. About the memory that it takes.
  [[nodiscard]] uint64_t length() const { return 256 + bytes.size(); }
};

/// The length of all the operations that a shard's store has ever been through. It goes on from term to term.
using Position = uint64_t;

/// The latest operations, kept for copies that are a little behind.
class Log {
 public:
  explicit Log(Position start) : start_(start), tip_(start) {}

  [[nodiscard]] Position start() const { return start_; }
  [[nodiscard]] Position tip() const { return tip_; }
  /// The position after the last operation that marks, or zero.
  [[nodiscard]] Position last_mark() const { return last_mark_; }

  void append(Operation operation) {
    const Position begins = tip_;
    tip_ += operation.length();
    if (operation.marks()) last_mark_ = tip_;
    entries_.emplace_back(begins, std::move(operation));
  }

  /// Forgets those that begin before `position`.
  void trim(Position position) {
    for (; !entries_.empty() && start_ < position; entries_.pop_front()) start_ += entries_.front().second.length();
  }

  /// Those that begin from `position` up to `end`. Moves `position` past them.
  std::vector<Operation> take(Position& position, Position end) const {
    RM_CHECK(position >= start_);
    std::vector<Operation> taken;
    auto entry = std::ranges::lower_bound(entries_, position, {}, &Entry::first);
    for (; entry != entries_.end() && position < end; ++entry) position += taken.emplace_back(entry->second).length();
    return taken;
  }

 private:
  using Entry = std::pair<Position, Operation>;

  Position start_;
  Position tip_;
  Position last_mark_ = 0;
  std::deque<Entry> entries_;
};

}  // namespace relaymesh::group
