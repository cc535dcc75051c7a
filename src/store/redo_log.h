#pragma once

#include <deque>

#include "base/codec.h"
#include "store/disk.h"

// The file `redo`: a ring of entries, each written twice, half a file apart. docs/contributors/redo-log.md gives the
// layout and the rules. These calls block.

namespace relaymesh::store {

inline const std::string kRedoName = "redo";

/// These add to an entry's body.
void put_redo_write(Writer& body, const std::string& name, uint64_t offset, std::span<const ByteView> parts);
/// The file was this long before the writes that follow (L11). It is stored as a write of no bytes.
void put_redo_length(Writer& body, const std::string& name, uint64_t bytes);
/// With the bytes of the write before.
void put_redo_repeat(Writer& body, const std::string& name, uint64_t offset);
/// The file's earlier writes are durable at home, and must not be made again.
void put_redo_forgetting(Writer& body, const std::string& name);

struct RedoContents {
  struct Write {
    std::string name;
    uint64_t offset = 0;
    Buffer bytes;
  };
  /// Those of the live entries, in order.
  std::vector<Write> writes;
  /// Each live entry as it should be on disk, after its offset in a half.
  std::vector<std::pair<uint64_t, Buffer>> entries;
  uint64_t half_bytes = 0;
};

/// Fails if both copies of a live entry are damaged, or of any page are missing or unreadable. Other damage to both
/// copies of the newest entries passes for a torn write.
DiskResult<RedoContents> read_redo(Disk& disk);
/// Makes both copies of each live entry durable (L8).
DiskStatus secure_redo(Disk& disk, const RedoContents& contents);
/// Gives back the space of all but those.
DiskStatus shrink_redo(Disk& disk, const RedoContents& contents);

/// One thread at a time. The caller numbers its bodies with rising *tickets*.
class RedoLog {
 public:
  /// Makes the file durable, and its name.
  static DiskResult<RedoLog> create(Disk& disk, uint64_t half_bytes, uint64_t salt);

  /// Whether an entry with such a body would leave room for an empty one (L6).
  [[nodiscard]] bool has_room_for(uint64_t body_bytes) const;
  /// Gives the next entry its place. It retires the tickets through `settled`. An empty one must retire some.
  void draft(ByteView body, uint64_t ticket, uint64_t settled);
  [[nodiscard]] bool has_draft() const { return !draft_.empty(); }
  /// Writes and syncs the draft. After a shortage that stays, since one copy of it may be on disk.
  DiskStatus write();

  /// As of the last entry that was synced.
  struct State {
    uint64_t ticket = 0;
    uint64_t retired = 0;
    uint64_t live_bytes = 0;
  };
  [[nodiscard]] const State& state() const { return state_; }

 private:
  struct Entry {
    uint64_t ticket = 0;
    /// Counts on from lap to lap.
    uint64_t place = 0;
  };

  RedoLog(FilePtr file, uint64_t half_bytes, uint64_t salt)
      : file_(std::move(file)), half_bytes_(half_bytes), salt_(salt) {}
  [[nodiscard]] uint64_t ring_bytes() const { return half_bytes_ - kPageBytes; }
  [[nodiscard]] uint64_t place_for(uint64_t bytes) const;

  FilePtr file_;
  uint64_t half_bytes_;
  uint64_t salt_;
  std::deque<Entry> live_;  ///< Ends with the draft, if there is one.
  uint64_t number_ = 0;
  uint64_t end_ = 0;
  Bytes draft_;
  State drafted_;
  State state_;
};

}  // namespace relaymesh::store
