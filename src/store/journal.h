#pragma once

#include <functional>

#include "base/buffer.h"
#include "base/time.h"
#include "store/trail.h"

// The journal is a snapshot followed by groups of changes. A group is kept whole or not at all. It is kept in two
// files with the same bytes, so that damage to one loses nothing. In one that 0.4.0 wrote, the newest frames may
// be only in its trail (trail.h). These calls block.

namespace relaymesh::store {

/// Ends every message about a store that cannot be trusted.
inline constexpr std::string_view kDamageAdvice =
    "Keep this store until its batches are back: if a peer has lost its disk too, it has the only copy, which "
    "`relaymesh store salvage` reads out. Otherwise move it aside and start with an empty one, which the peers refill "
    "with every uncollected batch that has a receipt. But start a member of a group as it is: a sound copy replaces "
    "its own";

struct JournalContents {
  /// Of the format of the records.
  uint32_t version = 0;
  /// The snapshot first. None in a new directory.
  std::vector<Buffer> groups;
  /// Each group with its framing, as the file should hold it.
  std::vector<Buffer> frames;
  /// Those of a last group that only the trail has, whose sync may never have ended.
  std::vector<Extent> unproven_chunks;
  /// Whether a group that was being written when the power failed was left out, or taken from the trail.
  bool torn = false;
  /// Of the file, through its last sound frame.
  size_t sound_bytes = 0;
  /// Of its frames' checksums.
  uint64_t salt = 0;
  /// Of the file that all this is from.
  std::string name;
  /// Whether the other file has the same groups.
  bool has_twin = false;
  /// Why the other file could not be read, if it should have been.
  std::optional<Error> damage;
  /// Why the trail could not be searched to its end, where later groups may have been confirmed.
  std::optional<Error> hidden_end;
};

/// Fails if each file is damaged, of an unknown version, or missing from a directory that has had a journal.
Result<JournalContents> read_journal(Disk& disk);

/// How far a journal was durable at some time, by its header. The latest group may be left out.
struct JournalTip {
  uint64_t salt = 0;
  uint64_t bytes = 0;
};

/// Nothing if it cannot be read. A store may be writing.
std::optional<JournalTip> read_journal_tip(Disk& disk);
/// Whether the directory has an earlier state of that journal, or one of those that `Journal::create` replaced with it.
bool has_gone_back_from(Disk& disk, const JournalTip& tip);

/// Whether that is one of the journal's two files.
bool is_journal(std::string_view name);
/// The same for a name with a `Folder`'s prefix, which this gives.
std::optional<std::string> prefix_of_journal(std::string_view name);
/// Whether a write there only notes how much of the journal is durable. It follows a commit, and a crash may undo it.
bool is_journal_witness(std::string_view name, uint64_t offset);

/// One thread at a time. After a failure that is not a shortage, it must not be used again.
class Journal {
 public:
  /// Kept ready after each file's end, so that on a full disk the bank can still collect, and so make room.
  static constexpr uint64_t kReservedBytes = 1024 * 1024;

  /// Durably replaces the directory's journal. A crash leaves the old one or the new. It takes no frame from one with
  /// another snapshot or time, whose blocks some file systems show again after a crash.
  static DiskResult<Journal> create(Disk& disk, ByteView snapshot, WallTime now = {});
  /// The same in the newest version, which 0.3.3 refuses. The salt is random.
  static DiskResult<Journal> create_newest(Disk& disk, ByteView snapshot, uint64_t salt);
  /// Carries on with the directory's journal, which it makes durable where it lies. That needs no more space.
  /// If its files differ, only the better one is kept.
  static Result<Journal> reuse(Disk& disk);
  /// Carries on with a journal that is durable and needs no mending, and writes nothing. Otherwise it fails.
  static Result<Journal> resume(Disk& disk);

  /// Such a journal takes no group, and must be replaced first.
  [[nodiscard]] bool is_of_older_version() const;
  /// Only a journal that was reused can lack its second file.
  [[nodiscard]] bool has_twin() const { return files_.size() > 1; }
  /// Returns once the group is durable in every file, in one commit of its disk with what was written to `segments`.
  DiskStatus append(ByteView group, Disk& disk, std::span<const FilePtr> segments);
  /// The same with a sync for each file.
  DiskStatus append(ByteView group);

  [[nodiscard]] uint64_t bytes() const { return end_; }
  [[nodiscard]] uint64_t snapshot_bytes() const { return snapshot_bytes_; }

 private:
  Journal(uint32_t version, uint64_t salt);
  static DiskResult<Journal> create(Disk& disk, Journal journal, ByteView snapshot);
  explicit Journal(const JournalContents& contents);
  DiskStatus open_files(Disk& disk, size_t count);
  DiskStatus append(ByteView group, const std::function<DiskStatus(std::span<const Write>)>& commit);
  /// Each does the same to every file.
  DiskStatus write(uint64_t offset, std::span<const ByteView> parts);
  DiskStatus sync();
  /// All of a frame that comes before its group.
  [[nodiscard]] Bytes frame_head(ByteView group) const;
  /// Notes in the header that every frame is durable.
  DiskStatus vouch();

  std::vector<FilePtr> files_;
  uint32_t version_;
  uint64_t end_;
  uint64_t salt_;
  uint64_t snapshot_bytes_ = 0;
  uint64_t reserved_end_ = 0;
};

}  // namespace relaymesh::store
