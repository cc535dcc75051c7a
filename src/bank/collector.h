#pragma once

#include "bank/client.h"
#include "bank/deletions.h"
#include "bank/folder_lock.h"
#include "bank/staging.h"
#include "bank/taking_watch.h"

namespace relaymesh::bank {

/// When the gateway is told that it need not keep a batch.
enum class Collected { kOnceSaved, kOnceRemoved };

/// Turns one peer's batches into files named `SEQ-NAME`. Each appears whole, in order and exactly once, whatever
/// crashes and whenever its reader removes it. It is announced before it is collected.
///
/// Batches are synced in a private folder, then the cursor moves past them, and only then are they renamed into
/// view. So after a crash, a staged file that the cursor no longer wants has not been shown, and any other is fetched
/// again.
///
/// A file that leaves a folder which stays was taken by the bank. Of one that goes with its folder nobody can tell, so
/// it is held: fetched again, and kept out of view and uncollected until the bank removes it from there. So is
/// one whose folder stays only because a new file came into it.
class Collector {
 public:
  /// `private_folder` holds the cursor and the staged files. It is on the same file system as `folder`.
  static Result<Collector> open(Client& client, std::string peer, std::filesystem::path folder,
                                std::filesystem::path private_folder, Collected when = Collected::kOnceSaved,
                                Announce announce = {});

  /// With a watch, which outlives this, a file that was moved away is not held though its folder went too.
  void watch_with(TakingWatch& watch) { watch_ = &watch; }

  /// Fetches some of what has arrived, or waits for one batch, and tells the gateway what is collected. Gives the new
  /// files, so call it until it gives none.
  Result<std::vector<std::filesystem::path>> collect(Duration wait, const Progress& progress = {});

  /// For `kOnceRemoved`. `rm -r` deletes the files before the folder, so they count as removed only once the folder has
  /// outlasted the deleting by some calls. Leave time between those. Gives the time that listing the folder took.
  Result<Duration> look_for_removals();

  /// The last batch that was fetched.
  [[nodiscard]] uint64_t seq() const { return cursor_.seq; }
  [[nodiscard]] uint64_t unread_files() const { return boost::icl::length(cursor_.unread); }
  [[nodiscard]] std::filesystem::path held_folder() const { return staging_.held_folder(); }
  /// The file that holds the mark back, as of the last look.
  [[nodiscard]] const std::string& oldest_unread() const { return oldest_unread_; }

 private:
  /// What one round has fetched, and the cursor that has passed it.
  struct Group {
    Cursor next;
    std::vector<std::filesystem::path> files;
    SeqSet batches;
  };

  Collector(Client& client, std::string peer, std::filesystem::path folder, std::filesystem::path private_folder,
            Collected when, Announce announce, FolderLock lock);

  /// Restores whatever has been tidied away, and shows what a crash left staged.
  Status prepare(std::vector<std::filesystem::path>& shown);
  /// Says whether the private folder is another than before.
  Result<bool> keep_lock();
  Result<Cursor> starting_cursor();
  /// A cursor at the last batch that is collected, from a gateway that is sure of it.
  Result<Cursor> gateways_mark();
  /// Saves and collects the batches of a disk that is too old for anyone to check its chain.
  Status hold(Cursor from, uint64_t through);

  // These give the answer about the group's first batch.
  Result<Answer> refill(size_t most_files, Group& group);
  Result<Answer> fetch_new(Duration wait, const Progress& progress, size_t most_files, Group& group);

  /// Moves past the batches that are collected, and are gone or not to be handed over again.
  Status pass_collected(Cursor& next);
  [[nodiscard]] Download download_of(uint64_t seq, std::string previous_chain) const;
  Status stage(const Download& download, const Batch& batch, Group& group) const;
  Status commit(Group group);
  Status show_staged(std::vector<std::filesystem::path>& shown);
  void watch_folder(const NumberedFile* coming = nullptr);
  /// Gives the files that were seen to be moved out of the held folder.
  SeqSet watch_held();
  /// If the folder is a new one, the unread files that it lacks are to be held.
  Status follow_folder();
  /// Has these unread files fetched again and held.
  void doubt(const SeqSet& gone, Cursor& next) const;
  /// These two take from the unread files of `next` those that count as removed, or are to be held again.
  void judge_shown(const SeqSet& absent, const Takings& seen, Cursor& next);
  void judge_held(const SeqSet& absent, Cursor& next);
  /// Judges what was deleted while no collector ran. Call it before any staged file is shown.
  Status resume_sweep();
  [[nodiscard]] Takings takings() const;
  /// The files that are in view or held, in order.
  [[nodiscard]] Result<std::vector<NumberedFile>> list_files() const;
  /// After a good answer it reports what is collected. Any other is an error.
  Status conclude(const Result<Answer>& answer);
  /// The gateway takes it only if its chain is the cursor's.
  Status report_collected();
  Status post_collection(const Cursor& cursor);

  Client& client_;
  std::string peer_;
  std::filesystem::path folder_;
  std::filesystem::path private_folder_;
  Collected when_;
  Staging staging_;
  FolderLock lock_;
  TakingWatch* watch_ = nullptr;
  int watched_ = -1;
  int watched_held_ = -1;
  Cursor cursor_;
  /// False while the file, or its absence, counts for more than `cursor_`.
  bool knows_cursor_ = false;
  /// The file may then hold a later cursor. Its absence says nothing.
  bool has_failed_to_save_ = false;
  bool has_heard_mark_ = false;
  uint64_t reported_seq_ = 0;
  /// Staged by this process, and yet to be shown.
  SeqSet unshown_;
  Deletions deletions_;
  HeldDeletions held_deletions_;
  /// The folder's, from before the last listing.
  FolderStamp listed_stamp_;
  /// Held files that went unseen while the folder changed, and so may have been moved into it and deleted there.
  SeqSet maybe_shown_;
  /// From a folder that has gone since the cursor was saved.
  SeqSet taken_;
  std::string oldest_unread_;
};

}  // namespace relaymesh::bank
