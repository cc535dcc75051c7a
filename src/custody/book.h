#pragma once

#include <map>
#include <set>

#include "base/time.h"
#include "custody/drop_list.h"
#include "custody/firm.h"
#include "custody/fork_count.h"
#include "custody/history/history.h"
#include "custody/history/vault.h"
#include "custody/room/quota.h"

namespace relaymesh::custody {

/// By side.
using BothTotals = std::array<Totals, 2>;

/// Tells one store's books apart.
struct BookKey {
  Side side = Side::kOutbox;
  PeerChannel with;
  /// From 1 for an inbox's *remnants*: collected batches that its chain has skipped past, kept for their retention.
  uint64_t remnant = 0;

  auto operator<=>(const BookKey&) const = default;
};

/// What either side of a channel keeps across restarts. `OutboxBook` and `InboxBook` add the rest. Every change also
/// writes its record to `changes`.
class Book {
 public:
  Book(uint64_t number, BookKey key, History history, Writer& changes, Totals& totals);
  virtual ~Book() = default;

  [[nodiscard]] const BookKey& key() const { return key_; }
  [[nodiscard]] Side side() const { return key_.side; }
  [[nodiscard]] const std::string& peer() const { return key_.with.peer; }
  [[nodiscard]] const std::string& channel() const { return key_.with.channel; }
  [[nodiscard]] std::string label() const { return key_.with.label(); }
  [[nodiscard]] bool is_remnant() const { return key_.remnant > 0; }
  [[nodiscard]] const Firm& firm() const { return firm_; }
  [[nodiscard]] const History& chain() const { return history_; }
  [[nodiscard]] uint64_t last() const { return history_.last(); }
  [[nodiscard]] Read<std::optional<uint64_t>> find(std::string_view id) const { return history_.find(id); }
  /// The newest that it has had.
  [[nodiscard]] uint64_t label_format() const;
  /// False for a number that it does not have. At a sender, it counts only for a batch with a signed head.
  [[nodiscard]] bool is_stopped(uint64_t seq) const;
  /// Whether that batch has expired, or was put after one of these that is stopped.
  [[nodiscard]] Read<bool> must_stop(const Label& label, SigningTime now) const;
  /// The batch whose stop would stop that one. Zero if there is none, or its name is forgotten.
  [[nodiscard]] Read<uint64_t> predecessor(const Label& label) const;
  [[nodiscard]] uint64_t receipted() const;
  [[nodiscard]] Read<std::optional<SignedHead>> head_over(uint64_t seq) const { return history_.head_over(seq); }
  [[nodiscard]] const SignedHead* newest_head(uint64_t seq = kMaxSeq) const { return history_.newest_head(seq); }
  [[nodiscard]] uint64_t collected() const {
    return collections_.empty() ? history_.base().seq : collections_.back().seq;
  }
  [[nodiscard]] const std::deque<Collection>& collections() const { return collections_; }
  /// The last name that `age` would let go of, for names collected by this time, once it had done all.
  [[nodiscard]] uint64_t last_name_due(Duration time) const;
  [[nodiscard]] Duration last_collected_at() const { return collections_.empty() ? 0us : collections_.back().at; }
  [[nodiscard]] uint64_t expired() const { return history_.expired(); }
  [[nodiscard]] const Share& bytes() const { return bytes_; }
  /// Those of the bytes that are collected.
  [[nodiscard]] const Share& retained_bytes() const { return retained_bytes_; }
  /// As `extra_bytes_of`, of the batches that are not collected.
  [[nodiscard]] const Share& extra_bytes() const { return extra_bytes_; }
  /// What the batches, and those that are collected, take of the disk beyond their own bytes.
  [[nodiscard]] const Share& padding() const { return padding_; }
  [[nodiscard]] const Share& retained_padding() const { return retained_padding_; }
  /// When the oldest retained bytes were collected. There are some. A forked session has the newest, which go last.
  [[nodiscard]] Duration retained_since() const;
  [[nodiscard]] const Share& names() const { return names_; }
  Share& bytes() { return bytes_; }
  Share& extra_bytes() { return extra_bytes_; }
  Share& names() { return names_; }
  [[nodiscard]] const Vault& vault() const { return vault_; }
  Vault& vault() { return vault_; }
  /// It is told of the entries in (after, through] that have receipts, just before they go for any reason.
  void on_dropping(std::function<void(uint64_t after, uint64_t through)> listener) {
    on_dropping_ = std::move(listener);
  }

  /// Retention waits for as long as the session is forked.
  [[nodiscard]] bool forked() const { return forked_; }
  [[nodiscard]] const ForkCount& forks() const { return forks_; }
  [[nodiscard]] const DropList& drop_list() const { return drop_list_; }
  /// While an outbox is forked, the last batch before those in doubt. Release 0.4.1 left it at zero.
  [[nodiscard]] uint64_t doubted_after() const { return doubted_after_; }
  /// This disk is older than the resolution of a fork, which may have dropped its batches.
  [[nodiscard]] bool has_missed_fork() const { return has_missed_fork_; }

  /// Whether the batch is not collected, and its bytes are not here or cannot be read. It is not archived from then on.
  [[nodiscard]] bool lacks_bytes(uint64_t seq) const;
  /// The first such batch after `seq`.
  [[nodiscard]] std::optional<uint64_t> next_without_bytes(uint64_t seq, uint64_t through = kMaxSeq) const;
  [[nodiscard]] uint64_t last_archivable(uint64_t most) const;

  /// Than the retention that `age` is given.
  [[nodiscard]] virtual Duration names_longer() const { return {}; }

  /// Takes all but the entries, their first heads and the part from a book with the same side and chain.
  virtual void copy_marks(const Book& other);
  void set_firm(Firm firm);
  /// Drops every entry.
  void rebase(const Checkpoint& base) { replace(History(history_.shelf(), base)); }
  /// The same, for a history whose slices are synced.
  virtual void replace(History history);
  virtual void append(Label label, store::PayloadPtr payload);
  /// For an entry with no signed head.
  Read<void> set_fate(uint64_t seq, Fate fate);
  /// For an entry that lacks its bytes.
  virtual void attach(uint64_t seq, store::PayloadPtr payload);
  /// Drops the slices that have the entries after this one, and keeps those in memory. Only a snapshot stores that.
  Read<void> unarchive_after(uint64_t seq);
  /// Gives up an entry's bytes. Only a snapshot stores that.
  virtual Read<void> detach(uint64_t seq);
  /// Its bytes stay, and are tried again after a restart: this is not stored.
  void note_unreadable(uint64_t seq) { unreadable_.insert(seq); }
  /// The first such batch that is not collected.
  [[nodiscard]] std::optional<uint64_t> first_unreadable() const;
  /// Follows a survey that found segments missing or short. Returns whether they may have held anything of this book's.
  virtual bool note_losses(const store::Segments& segments);
  virtual void truncate(const Checkpoint& last);
  virtual void add_head(const SignedHead& head);
  void archive(Draft draft);
  /// As `History::duplicate_next`. Only a snapshot stores that.
  void duplicate_next_slice(store::Store& store) { history_.duplicate_next(collected(), store); }
  /// Earlier batches count as collected by then too.
  virtual void collect(uint64_t through, Duration at);
  /// The count never falls.
  void set_forked(bool forked, ForkCount forks);
  /// Takes the list if its version is higher, and returns whether it did.
  bool set_drop_list(const DropList& list);
  /// Follows `set_forked`.
  void set_doubted_after(uint64_t seq);
  /// It is stored with the fork that follows, and ends with that.
  void note_missed_fork() { has_missed_fork_ = true; }

  /// Lets go of the bytes, and then the names, of what was collected by these times. Returns whether more is due.
  bool age(Duration bytes_collected_by, Duration names_collected_by);
  /// Adds what `age` would read, and returns what it would.
  bool locate_ageing(Duration bytes_collected_by, Duration names_collected_by, std::vector<Stretch>& stretches) const;
  /// Does a little of what a coming `replace` would do in one turn of the loop: it lets go of collected bytes, and of
  /// collected names up to this one. Returns false once little is left.
  bool shed(uint64_t names_through);
  /// Lets go of collected bytes.
  virtual void expire(uint64_t through);
  /// Lets go of the oldest retained bytes before their time. There are some.
  void expire_oldest();
  /// Lets go of up to so many of the oldest collected names before their time. Returns whether any went.
  bool forget_oldest(uint64_t count);
  /// While they are held, no name is forgotten. This is not stored.
  void hold_names(bool hold) { names_held_ = hold; }

  /// Applies the fields of one stored record. One that makes no sense leaves the reader at fault.
  virtual void replay(RecordKind kind, RecordReader& record);
  /// Blocks. Follows the last record, and only then are the counts right.
  Status load_slices(store::Disk& disk);
  void write_snapshot(Writer& writer) const;

 protected:
  [[nodiscard]] Writer& changes() const { return changes_; }
  [[nodiscard]] const std::shared_ptr<store::Segments>& segments() const { return history_.shelf().segments(); }
  template <typename WriteFields>
  void write_own(Writer& writer, RecordKind kind, WriteFields write_fields) const {
    write_record(writer, kind, [&](Writer& fields) { write_fields(fields.varint(number_)); });
  }
  void write_seq(Writer& writer, RecordKind kind, uint64_t seq) const;
  void drop_heads(size_t count);

  /// What a snapshot has for this side alone.
  virtual void write_side(Writer& writer) const = 0;
  virtual void recount();
  virtual void forget(const Checkpoint& through);

 private:
  void write_history(Writer& writer) const;
  /// Each writes one record.
  void write_slice(Writer& writer, const Slice& slice, size_t heads, const std::optional<Checkpoint>& end) const;
  void write_cut(Writer& writer, RecordKind kind, const Checkpoint& checkpoint) const;
  void write_append(Writer& writer, const Entry& entry) const;
  void write_attach(Writer& writer, uint64_t seq) const;
  void write_head(Writer& writer, const SignedHead& head) const;
  void write_collection(Writer& writer, const Collection& collection) const;
  void write_forked(Writer& writer) const;
  void write_firm(Writer& writer) const;
  void replay_at(uint64_t seq, RecordKind kind, RecordReader& record);
  /// The checkpoint of a record that cuts the history at `seq`.
  std::optional<Checkpoint> read_cut(uint64_t seq, RecordReader& record) const;
  void replay_slice(RecordReader& record);

  void raise_label_format(uint64_t format);
  void count_padding();
  /// Brings the entries from this one on, which are not collected, back into memory.
  Read<void> unarchive(uint64_t first);
  void count_held(const Entry& entry);
  void announce_dropping(uint64_t after, uint64_t through) const;
  /// False if some must stay.
  bool forget_through(uint64_t seq);
  /// The name of a stopped batch stays while a pending one is after it.
  [[nodiscard]] Read<uint64_t> last_that_stops_none(uint64_t through) const;
  void thin_collections(Duration now);
  [[nodiscard]] uint64_t last_forgettable() const;
  [[nodiscard]] uint64_t collected_by(Duration time) const;

  uint64_t number_;
  BookKey key_;
  Firm firm_;
  Writer& changes_;
  Share bytes_;
  Share retained_bytes_;
  Share extra_bytes_;
  Share names_;
  Share padding_;
  Share retained_padding_;
  Share sessions_;
  // The history's part of those shares.
  Reservation held_{bytes_};
  Reservation retained_{retained_bytes_};
  Reservation extra_{extra_bytes_};
  Reservation listed_{names_};
  uint64_t disk_bytes_ = 0;
  uint64_t retained_disk_bytes_ = 0;

  // expired <= collected <= last
  History history_;
  /// The link of the entry that `label_format` last read, which may be on the disk, and its answer.
  mutable std::pair<crypto::Digest, uint64_t> known_format_;
  /// Zero until it is past `kDatedLabels`, which the last entry shows.
  uint64_t stored_format_ = 0;
  std::deque<Collection> collections_;
  std::set<uint64_t> unreadable_;
  bool names_held_ = false;
  bool forked_ = false;
  bool has_missed_fork_ = false;
  ForkCount forks_;
  DropList drop_list_;
  uint64_t doubted_after_ = 0;
  Vault vault_{number_, changes_};
  std::function<void(uint64_t, uint64_t)> on_dropping_;
};

}  // namespace relaymesh::custody
