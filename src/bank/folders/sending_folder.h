#pragma once

#include <boost/json/value.hpp>
#include <condition_variable>

#include "bank/folders/drop_folder.h"

namespace relaymesh::bank {

/// Under the root, for what the hot folders keep for themselves.
inline constexpr std::string_view kPrivateFolder = ".relaymesh";

/// What stands between a file's number and its name in `sending/PEER`. It records which id the file was given, so that
/// after a crash the file is not taken for a duplicate of itself.
inline constexpr char kNoIdYet = '_';
inline constexpr char kNameIsId = '-';
inline constexpr char kNameIsReused = '+';

/// Ends the name of a warning in `reasons/PEER`, which status shows until the bank deletes it.
inline constexpr std::string_view kWithdrawnSuffix = ".withdrawn.txt";

/// One peer's folders on the way out, and the files that have been taken from its outbox.
///
/// Taking needs no gateway, and has a thread of its own, since it fixes the order and must not wait for an upload. The
/// other calls are for the thread that sends. Each taken file's checksum waits in the private folder until it leaves.
class SendingFolder {
 public:
  static Result<std::unique_ptr<SendingFolder>> open(std::filesystem::path root, std::string peer, DropRules rules);

  /// Moves the ready files from `outbox/PEER` to `sending/PEER`, under numbers that fix their order.
  Status take_files(Instant now);

  struct Taken {
    /// Whether these are all that `sending/PEER` holds, or only those that have come since the last call.
    bool are_all = false;
    std::vector<NumberedFile> files;
  };
  /// In order. They are all, even unasked, if the folder may have changed in any other way, as when its volume is away
  /// or has come back.
  Result<Taken> fetch_taken(bool all);
  void await_taken(Duration most);
  /// As through another link.
  [[nodiscard]] bool was_written_since_taken(const NumberedFile& file, const Content& now) const;
  /// Fails the files that only seemed to have settled, and have grown in their first day in `sent/PEER`.
  void check_sent(Instant now);

  /// Durably, each beside any receipt that another batch of its number and name has there.
  Status file_receipts(std::span<const boost::json::value> receipts, std::span<const NumberedFile> files) const;
  /// Or as failed, if it no longer has that content.
  Status file_as_sent(const NumberedFile& file, const Content& content, uint64_t seq) const;
  Status file_as_failed(const NumberedFile& file, std::string_view why) const;

  [[nodiscard]] const std::filesystem::path& root() const { return root_; }
  [[nodiscard]] const std::string& peer() const { return peer_; }
  [[nodiscard]] std::filesystem::path folder(std::string_view stage) const { return root_ / stage / peer_; }
  /// The bank may have tidied any of them away.
  [[nodiscard]] Status make_folders() const;
  Notices& notices() { return notices_; }

 private:
  SendingFolder(std::filesystem::path root, std::string peer, DropRules rules);
  Status take_group(std::span<const std::string> names);
  /// These four are called with the mutex held.
  Status take(const std::string& name);
  [[nodiscard]] bool is_other_folder() const;
  Result<std::vector<NumberedFile>> list_sending();
  /// Deals with the checksums that have none of these files.
  Status clear_checksums(const std::vector<NumberedFile>& files) const;

  Status file_as_outgrown(const NumberedFile& file, uint64_t sent_bytes, uint64_t seq) const;
  /// Gives the path in `failed/PEER` that the reason is for.
  [[nodiscard]] Result<std::filesystem::path> write_reason(const std::string& name, std::string_view why) const;
  [[nodiscard]] std::filesystem::path reason_of(const std::string& name) const;
  [[nodiscard]] std::filesystem::path private_folder() const { return root_ / kPrivateFolder / "to" / peer_; }
  [[nodiscard]] std::filesystem::path checksum_of(const NumberedFile& file) const;

  std::filesystem::path root_;
  std::string peer_;
  DropFolder outbox_;
  Notices notices_;
  Instant next_check_of_sent_;

  std::mutex mutex_;
  std::condition_variable taken_changed_;
  std::vector<NumberedFile> taken_;
  uint64_t last_number_ = 0;
  /// Of `sending/PEER` when it was last listed.
  std::string identity_;
  /// Whether it may hold other files than have been fetched, and `taken_`.
  bool is_in_doubt_ = true;
};

}  // namespace relaymesh::bank
