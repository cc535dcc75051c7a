#pragma once

#include "bank/local_files.h"
#include "bank/notices.h"
#include "bank/rename_watch.h"

namespace relaymesh::bank {

struct DropRules {
  /// If set, a file that is written in place is taken once it has been unchanged for this long. That suits writers that
  /// cannot be changed, but a writer that dies then has half its file sent. See journal/hot-folders.md.
  std::optional<Duration> settle;
  /// Whether every file waits for its marker, `NAME.ready`.
  bool require_marker = false;
};

/// A folder that other programs write files into. It finds those that are complete, and their order.
///
/// A file is complete on its writer's word: it was seen to be renamed in, or has a marker, and was not written since.
/// A `link` and an `unlink`, as an SFTP server does it, count as a rename.
/// Even then it waits while the kernel knows of a process that has it open for writing.
class DropFolder {
 public:
  DropFolder(RenameWatch& watch, std::filesystem::path folder, DropRules rules)
      : watch_(watch), folder_(std::move(folder)), rules_(rules) {}

  /// The files that seem complete at `now`, in the order in which they were last written or moved here. It makes the
  /// folder if that is missing.
  Result<std::vector<std::string>> complete(Instant now);
  /// Of one of them.
  [[nodiscard]] FileStamp stamp(const std::string& name) const { return seen_.at(name).stamp.value_or(FileStamp()); }
  /// Moves one of them away, and removes its marker. Sync it first. False if it is not complete after all, or has a
  /// fault of its own. After an error no later file may be taken.
  Result<bool> take(const std::string& name, const std::filesystem::path& destination);
  /// For a file that was taken: removes a marker that outlived it or came late, unless a new file has the name.
  void remove_spent_marker(const std::string& name) const;

  /// Why the files that have lain unchanged for a while are still here.
  [[nodiscard]] Notices::Reasons waiting(Instant now) const;
  void await_change(Duration most) { watch_.await_rename(watched_, most); }
  [[nodiscard]] const std::filesystem::path& path() const { return folder_; }

 private:
  enum class Word : uint8_t { kNone, kSettling, kSettled, kRenamed, kLinked, kMarked };

  struct Sighting {
    std::optional<FileStamp> stamp;
    Instant since;
    /// No later than this, by the file system's clock.
    int64_t arrived_ns = 0;
    /// Its place in the watch's order. Zero if it came unseen.
    uint64_t arrival = 0;
    bool has_marker = false;
    /// It came unseen, and changed during the listing. That may be a chmod, so the file waits a look in its place.
    bool marker_may_be_new = false;
    bool is_vouched_for = false;
    Word word = Word::kNone;
    bool is_renamed = false;
    /// Its place in the watch's order, if it has not been written under this name.
    uint64_t naming = 0;
    std::string why_it_waits;
  };

  /// Sets the word, or the reason for the lack of one.
  void judge(const std::string& name, Instant now, Sighting& sighting) const;
  [[nodiscard]] std::vector<std::string> complete_in_order() const;

  RenameWatch& watch_;
  int watched_ = -1;
  std::filesystem::path folder_;
  DropRules rules_;
  std::map<std::string, Sighting> seen_;
  /// The files that were lately taken with no marker, which their writers may yet make.
  std::map<std::string, Instant> unmarked_;
  Instant looked_at_;
};

}  // namespace relaymesh::bank
