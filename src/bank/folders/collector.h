#pragma once

#include "bank/client/folder_lock.h"
#include "bank/client/lease.h"
#include "bank/folders/doubts.h"
#include "bank/folders/shown_ahead.h"
#include "bank/folders/staging.h"

namespace relaymesh::bank {

/// When the gateway is told that it need not keep a batch. `kOnceRemoved` suits readers that cannot be changed. It is
/// off by default, since a mistaken `rm` then collects unread files. See journal/explicit-hot-folders.md.
enum class Collected { kOnceSaved, kOnceDone, kOnceRemoved };

/// Turns one channel's batches into files named `SEQ-NAME`. Each appears whole, in order and exactly once, whatever
/// crashes and whenever its reader removes it. It is announced before it is collected.
///
/// Batches are synced in a private folder, then the cursor moves past them, and only then are they renamed into
/// view. The cursor has them as unshown until `Staging` has a record of each hand-over. Only that record, or the
/// staff's word, lets a batch be collected: an unshown batch that has left no trace is in doubt.
///
/// A file that is gone without being collected has vanished. The bank may have had it, so it comes again only if asked.
/// One that the bank may have had before it was shown or announced is in doubt, and stops the channel: see `Doubts`.
/// So is one that another collector may have handed over, which the inbox's `Lease` tells.
class Collector {
 public:
  static Result<Collector> open(Client& client, PeerChannel peer, InboxFolders inbox,
                                Collected when = Collected::kOnceSaved, Announce announce = {}, Room room = {});

  /// A short run takes the lease only once there is a batch, which spares a hub the syncs of its idle inboxes.
  enum class Leasing : uint8_t { kAtOnce, kForBatches };
  /// Comes before the first batch. Without it, nothing keeps this collector and another apart.
  void use_lease(LeaseKeeper& keeper, Leasing leasing);
  /// Until it next needs one.
  void release_lease() {
    if (lease_) lease_->release();
  }
  [[nodiscard]] Lease::Rival rival() const { return lease_ ? lease_->rival() : Lease::Rival::kNone; }

  /// Fetches some of what has arrived, or waits for one batch, and tells the gateway what is collected. Gives the new
  /// files, so call it until it gives none.
  Result<std::vector<std::filesystem::path>> collect(Duration wait, const Progress& progress = {});

  /// Notes the files that the bank is done with, and what it has asked for. The vanished ones are left as `absent`.
  Result<InboxFolders::Survey> look(std::time_t now);

  /// The last batch that was fetched.
  [[nodiscard]] uint64_t seq() const { return cursor_.seq; }

 private:
  /// What one round has fetched, and the cursor that has passed it.
  struct Group {
    Cursor next;
    /// Those that it has staged.
    SeqSet batches;
  };

  Collector(Client& client, PeerChannel peer, InboxFolders inbox, Collected when, Staging staging, FolderLock lock);

  /// Restores whatever has been tidied away, reviews the doubts, and shows what a crash left staged.
  Status prepare(std::vector<std::filesystem::path>& shown);
  /// Says whether the private folder is another than before.
  Result<bool> keep_lock();
  Result<Cursor> starting_cursor();
  Status find_done_ahead(const Cursor& cursor);
  /// A cursor at the last batch that is collected, from a gateway that is sure of it.
  Result<Cursor> gateways_mark();
  /// Asks for that once, before the first file is handed over. Some of those files may be collected or awaited.
  Result<bool> learns_of_later_mark();
  /// Collects again some batches that this cursor is done with, on a disk that is too old for anyone to check its
  /// chain. It keeps a copy of those that it cannot match with the bank's files.
  Status hold(Cursor from, uint64_t through);

  /// Those that are missing, or else new ones. Gives the answer about the first.
  Result<Answer> fetch(Duration wait, const Progress& progress, size_t most_files, Group& group);
  /// Moves past the batches that are collected, and are gone or not to be handed over again.
  Status pass_collected(uint64_t first, const Page& kept, Cursor& next);
  /// Moves past the batch that the answer says was stopped, and those of the page that follow it and were too.
  void pass_stopped(const Answer& answer, const Page& page, Cursor& next) const;
  void pass_through(const Cursor& mark, uint64_t first, Cursor& next) const;
  /// The gateway has the batches through `collected` as such.
  Status stage(const SavedBatch& batch, uint64_t collected, Group& group);
  Status commit(Group group);
  /// Brings the cursor's unshown batches up to date with the private folder.
  Status record_hand_overs();
  Status show_staged(std::vector<std::filesystem::path>& shown);
  /// Makes it if need be. If it is a new one, the unread files are unseen.
  Status follow_folder();
  /// What the bank has asked for vanished files. A request by name waits until the gateway has confirmed that name.
  Result<std::vector<NumberedFile>> list_requests();
  /// Takes from `unread` the batches whose own files are in `done`. The others that seemed to be there are absent.
  Status check_done(InboxFolders::Survey& survey, SeqSet& unread);
  /// After a good answer it reports what is collected. Any other is an error.
  Status conclude(const Result<Answer>& answer);
  /// The gateway takes it only if its chain is the cursor's.
  Status report_collected();
  Status post_collection(const Cursor& cursor);

  /// Fails if the next batch is in doubt. The lease is then left to the collector that may know better.
  Status check_doubts();
  /// Fails while another collector has the inbox.
  Status take_lease();
  /// Puts in doubt what others may have handed over, unless they have collected it.
  Status take_over(const Lease::Grant& grant);
  Status pass_others_collection();
  /// A collector that has found nothing more to take is no longer new to the inbox, though it has needed no lease.
  Status note_first_turn();
  /// As `show_staged`, between a claim and a collection.
  Status show_under_lease(std::vector<std::filesystem::path>& shown);

  Client& client_;
  PeerChannel peer_;
  InboxFolders inbox_;
  Collected when_;
  Staging staging_;
  FolderLock lock_;
  Cursor cursor_;
  /// False while the file, or its absence, counts for more than `cursor_`.
  bool knows_cursor_ = false;
  /// The file may then hold a later cursor. Its absence says nothing.
  bool has_failed_to_save_ = false;
  std::optional<uint64_t> heard_mark_;
  /// The gateway may be from a backup, and the bank may have had the uncollected batches through this one.
  uint64_t awaited_through_ = 0;
  uint64_t reported_seq_ = 0;
  /// The private folder is another than before, and has yet to be searched for a cursor.
  bool has_new_folder_ = false;
  /// Staged by this process, which has not tried to move them. If one is gone, the bank cannot have had it.
  SeqSet unmoved_;
  /// Where in `done` the files are, or will be, that the bank had past the cursor when that was loaded or made.
  std::vector<NumberedFile> done_ahead_;
  ShownAhead shown_ahead_{inbox_};
  Doubts doubts_{inbox_};
  std::optional<Lease> lease_;
  Leasing leasing_ = Leasing::kForBatches;
};

}  // namespace relaymesh::bank
