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
/// Even then it waits while the kernel knows of a process that has it open for writing.
class DropFolder {
 public:
  DropFolder(RenameWatch& watch, std::filesystem::path folder, DropRules rules)
      : watch_(watch), folder_(std::move(folder)), rules_(rules) {}

  /// The files that seem complete at `now`, in the order in which they were last written or moved here. It makes the
  /// folder if that is missing.
  Result<std::vector<std::string>> complete(Instant now);
  /// Moves one of them away, and removes its marker. False if it is not complete after all. Sync it first.
  Result<bool> take(const std::string& name, const std::filesystem::path& destination);

  /// Why the files that have lain unchanged for a while are still here.
  [[nodiscard]] Notices::Reasons waiting(Instant now) const;
  void await_change(Duration most) { watch_.await_rename(watched_, most); }
  [[nodiscard]] const std::filesystem::path& path() const { return folder_; }

 private:
  enum class Word : uint8_t { kNone, kSettling, kSettled, kRenamed, kMarked };

  struct Sighting {
    std::optional<FileStamp> stamp;
    Instant since;
    Word word = Word::kNone;
    uint64_t rename = 0;
    std::string why_it_waits;
  };

  /// Sets the word, or the reason for the lack of one.
  void judge(const std::string& name, const std::optional<FileStamp>& marker, Instant now, Sighting& sighting) const;

  RenameWatch& watch_;
  int watched_ = -1;
  std::filesystem::path folder_;
  DropRules rules_;
  std::map<std::string, Sighting> seen_;
};

}  // namespace relaymesh::bank
