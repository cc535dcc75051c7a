#pragma once

#include <condition_variable>

#include "bank/client/client.h"
#include "bank/folders/drop_folder.h"
#include "bank/folders/kept_places.h"

namespace relaymesh::bank {

/// Under the root, for what the hot folders keep for themselves.
inline constexpr std::string_view kPrivateFolder = ".relaymesh";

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
  Status take_files_by(const ReadClock& clock);
  Status take_files(Instant now) {
    return take_files_by([now] { return now; });
  }

  /// Makes it all that `sending/PEER` holds, in order. Those that it had keep what is known of them.
  /// Gives the files in doubt whose places are kept.
  Result<std::vector<Parcel>> update(std::vector<Parcel>& queue);
  /// Whether a file that was in the outbox when this run began may be missing from the last update, and may yet come.
  [[nodiscard]] bool expects_found_files() const { return expects_found_files_; }
  void await_taken(Duration most);
  Status read_again(Parcel& parcel) const;
  /// Fails the files that only seemed to have settled, and have grown in their first day in `sent/PEER`.
  void check_sent(Instant now);

  /// As many as there are receipts, and those first. One that no longer has its content is filed as failed.
  /// False if it stopped at one that is gone.
  Result<bool> file_as_sent(std::span<const Parcel> files, std::span<const Answer> receipts) const;
  Status file_as_failed(const NumberedFile& file, std::string_view why) const;
  /// Files it as failed, and keeps its place while it is there or back in the outbox.
  Status file_as_in_doubt(const Parcel& file, std::string_view why);
  Status give_up_place(const Parcel& file);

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
  Result<std::vector<NumberedFile>> list_sending();
  /// Deals with the checksums that have none of these files.
  Status clear_checksums(const std::vector<NumberedFile>& files) const;
  Status review_places(const std::vector<NumberedFile>& files);
  /// A run may have ended between taking a file and removing its marker, which must not vouch for the next.
  Status remove_used_markers(const std::vector<NumberedFile>& files) const;

  Status move_to_failed(const NumberedFile& file, const std::filesystem::path& kept, std::string_view why) const;
  Status move_to_sent(const Parcel& file, uint64_t seq) const;
  Status file_as_outgrown(const NumberedFile& file, uint64_t sent_bytes, uint64_t seq) const;
  /// Gives the path in `failed/PEER` that the reason is for.
  [[nodiscard]] Result<std::filesystem::path> write_reason(const std::string& name, std::string_view why) const;
  [[nodiscard]] std::filesystem::path reason_of(const std::string& name) const;
  [[nodiscard]] std::filesystem::path private_folder() const { return root_ / kPrivateFolder / "to" / peer_; }
  /// Has the Unix time at which `sending/PEER` was last empty.
  [[nodiscard]] std::filesystem::path busy_note() const { return private_folder() / "busy-since"; }
  [[nodiscard]] std::filesystem::path checksum_of(const NumberedFile& file) const;
  /// What 0.3.3 kept in place of that.
  [[nodiscard]] std::filesystem::path old_note_of(const NumberedFile& file) const;

  std::filesystem::path root_;
  std::string peer_;
  DropFolder outbox_;
  Notices notices_;
  KeptPlaces places_;
  Instant next_check_of_sent_;
  bool expects_found_files_ = true;

  std::mutex mutex_;
  std::condition_variable taken_changed_;
  /// Since the last update, by their numbers.
  std::map<uint64_t, Parcel> taken_;
  bool outbox_has_found_files_ = true;
  std::vector<Parcel> in_doubt_;
  uint64_t last_number_ = 0;
  bool is_sending_empty_ = false;
  /// Of `sending/PEER` when it was last listed. Empty if a move has failed since.
  std::string identity_;
};

}  // namespace relaymesh::bank
