#pragma once

#include <condition_variable>

#include "bank/drop_folder.h"

namespace relaymesh::bank {

/// What stands between a file's number and its name in `sending/PEER`. It records which id the file was given, so that
/// after a crash the file is not taken for a duplicate of itself.
inline constexpr char kNoIdYet = '_';
inline constexpr char kNameIsId = '-';
inline constexpr char kNameIsReused = '+';

/// One peer's folders on the way out, and the files that have been taken from its outbox.
///
/// Taking needs no gateway, and has a thread of its own: that a file was renamed in is forgotten with the process, so
/// it must not wait for an upload. The other calls are for the thread that sends.
class SendingFolder {
 public:
  static Result<std::unique_ptr<SendingFolder>> open(RenameWatch& watch, std::filesystem::path root, std::string peer,
                                                     DropRules rules);

  /// Moves the complete files from `outbox/PEER` to `sending/PEER`, under numbers that fix their order.
  Status take_files(Instant now);
  void await_files(Duration most) { outbox_.await_change(most); }

  /// The files taken since the last call, in order. At first, those of an earlier run.
  std::vector<NumberedFile> fetch_taken(Duration most_wait);
  Status file_as_failed(const NumberedFile& file, std::string_view why);

  [[nodiscard]] const std::string& peer() const { return peer_; }
  [[nodiscard]] std::filesystem::path folder(std::string_view stage) const { return root_ / stage / peer_; }
  /// The bank may have tidied any of them away.
  [[nodiscard]] Status make_folders() const;
  Notices& notices() { return notices_; }

 private:
  SendingFolder(RenameWatch& watch, std::filesystem::path root, std::string peer, DropRules rules);
  Status take_group(std::span<const std::string> names);
  Status take(const std::string& name, std::vector<NumberedFile>& taken);

  std::filesystem::path root_;
  std::string peer_;
  DropFolder outbox_;
  Notices notices_;
  uint64_t last_number_ = 0;
  /// Moved, but their folder has yet to be synced.
  std::vector<NumberedFile> unsynced_;

  std::mutex mutex_;
  std::condition_variable taken_changed_;
  std::vector<NumberedFile> taken_;
};

}  // namespace relaymesh::bank
