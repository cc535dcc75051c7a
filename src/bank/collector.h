#pragma once

#include "bank/client.h"
#include "bank/cursor.h"

namespace relaymesh::bank {

/// When the gateway is told that it need not keep a batch.
enum class Collected { kOnceSaved, kOnceRemoved };

/// Turns one peer's batches into files named `SEQ-NAME`. Each appears whole, in order and exactly once, whatever
/// crashes and whenever its reader removes it.
///
/// Batches are synced in a private folder, then the cursor moves past them, and only then are they renamed into
/// view. So after a crash, a staged file that the cursor no longer wants has not been shown, and any other is fetched
/// again.
class Collector {
 public:
  /// `private_folder` holds the cursor and the staged files. It is on the same file system as `folder`.
  static Result<Collector> open(Client& client, std::string peer, std::filesystem::path folder,
                                std::filesystem::path private_folder, Collected when = Collected::kOnceSaved);

  /// Fetches some of what has arrived, or waits for one batch, and tells the gateway what is collected. Gives the new
  /// files, so call it until it gives none.
  Result<std::vector<std::filesystem::path>> collect(Duration wait, const Progress& progress = {});

  /// For `kOnceRemoved`. A file counts as removed once two calls have missed it in the same folder, so leave time
  /// between them: `rm -r` removes the files before the folder. If that has gone, its files are fetched again. Gives
  /// the time that listing the folder took.
  Result<Duration> look_for_removals();

  /// The last batch that was fetched.
  [[nodiscard]] uint64_t seq() const { return cursor_.seq; }
  [[nodiscard]] uint64_t unread_files() const { return boost::icl::length(cursor_.unread); }
  /// The file that holds the mark back, as of the last look.
  [[nodiscard]] const std::string& oldest_unread() const { return oldest_unread_; }

 private:
  Collector(Client& client, std::string peer, std::filesystem::path folder, std::filesystem::path private_folder,
            Collected when, Descriptor lock);

  /// Restores whatever has been tidied away, and shows what a crash left staged.
  Status prepare(std::vector<std::filesystem::path>& shown);
  [[nodiscard]] Download download_of(uint64_t seq, std::string previous_chain) const;
  Status refill(Cursor& next, std::vector<NumberedFile>& staged);
  /// Gives the answer about the first of them.
  Result<Answer> fetch_new(Duration wait, const Progress& progress, Cursor& next, std::vector<NumberedFile>& staged);
  Status stage(const Batch& batch, Cursor& next, std::vector<NumberedFile>& staged) const;
  Status commit(Cursor next, const std::vector<NumberedFile>& staged);
  Status show_staged(std::vector<std::filesystem::path>& shown);
  Status report_collected();

  Client& client_;
  std::string peer_;
  std::filesystem::path folder_;
  std::filesystem::path private_folder_;
  Collected when_;
  Descriptor lock_;
  Cursor cursor_;
  /// False while the file, or its absence, counts for more than `cursor_`.
  bool knows_cursor_ = false;
  uint64_t reported_seq_ = 0;
  /// Staged by this process, and yet to be shown.
  SeqSet unshown_;
  SeqSet missed_once_;
  std::string oldest_unread_;
};

}  // namespace relaymesh::bank
