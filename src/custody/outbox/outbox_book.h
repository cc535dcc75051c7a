#pragma once

#include "custody/book.h"
#include "custody/inbox/lease_record.h"
#include "custody/namesakes.h"
#include "custody/room/shared_bytes.h"

namespace relaymesh::custody {

/// The sending side's book.
class OutboxBook final : public Book {
 public:
  /// When the channel last left the map. Collections of the batches that were sent by then may have gone unheard.
  struct LastEnd {
    uint64_t version = 0;  ///< Of its tombstone, if it has one.
    uint64_t sent = 0;

    bool operator==(const LastEnd&) const = default;
  };

  OutboxBook(uint64_t number, BookKey key, History history, Writer& changes, Totals& totals, SharedBytes& shared)
      : Book(number, std::move(key), std::move(history), changes, totals), shared_bytes_(shared) {}

  [[nodiscard]] const LastEnd& last_end() const { return last_end_; }
  /// At the receiving bank.
  [[nodiscard]] const CollectorTurn& turn() const { return turn_; }
  [[nodiscard]] const Mark& mark() const { return mark_; }
  /// Of the last stream that was written from this disk.
  [[nodiscard]] const std::optional<Epoch>& epoch() const { return epoch_; }
  /// The bytes of the batches that got their receipts for what was streamed under it.
  [[nodiscard]] uint64_t tally() const { return tally_; }
  [[nodiscard]] uint64_t pending_bytes() const { return pending_bytes_; }
  /// The hashes of the batches of this id that the operator dropped after a fork.
  [[nodiscard]] std::vector<crypto::Digest> dropped(std::string_view id) const;
  [[nodiscard]] std::vector<DroppedBatch> dropped_as(const Sought& sought) const;
  /// As in `Namesakes`.
  [[nodiscard]] uint64_t unlisted_drops_through() const { return unlisted_drops_through_; }

  /// As in `SharedBytes`, if the batch's bytes may be another outbox's too.
  [[nodiscard]] std::optional<uint64_t> sharing_key(uint64_t seq) const;

  /// Null unless that batch has bytes with this hash, which another outbox may share.
  [[nodiscard]] store::PayloadPtr bytes_to_share(uint64_t seq, const std::optional<crypto::Digest>& sha256) const;

  /// For a batch that has its bytes.
  /// The keys of shared bytes by where those begin, so that their batches can have them again under other numbers.
  using KeysByPlace = std::map<std::pair<uint64_t, uint32_t>, uint64_t>;
  [[nodiscard]] Read<KeysByPlace> sharing_keys_after(uint64_t seq) const;
  /// For the batches that are not archived.
  void share_again(const KeysByPlace& keys);
  void share(uint64_t seq, uint64_t key, uint64_t bytes);
  void set_epoch(const Epoch& epoch, uint64_t tally);
  void set_last_end(const LastEnd& end);
  void set_turn(const CollectorTurn& turn);
  void set_mark(const Mark& mark);
  /// It is remembered until a name after `until` is forgotten. A client that comes later than that cannot tell what
  /// became of any batch of that time.
  void note_dropped(const DroppedBatch& dropped, uint64_t until);
  void note_unlisted_drops(uint64_t through);
  /// Whether a resolution may have dropped batches whose ids still count, and of which no record or list is here.
  [[nodiscard]] bool has_unknown_drops(uint64_t forgotten) const;
  /// Makes the first drop list from its own records, once there has been a resolution and they are whole.
  void list_earlier_drops(uint64_t forgotten);

  void copy_marks(const Book& from) override;
  void replace(History history) override;
  void append(Label label, store::PayloadPtr payload) override;
  void truncate(const Checkpoint& last) override;
  void attach(uint64_t seq, store::PayloadPtr payload) override;
  Read<void> detach(uint64_t seq) override;
  void collect(uint64_t through, Duration at) override;
  void expire(uint64_t through) override;
  void add_head(const SignedHead& head) override;
  void replay(RecordKind kind, RecordReader& record) override;

 private:
  void recount() override;
  void forget(const Checkpoint& through) override;
  void write_side(Writer& writer) const override;
  void write_shared(Writer& writer, uint64_t seq) const;
  void replay_dropped(RecordReader& record);
  void write_mark(Writer& writer) const;
  void write_epoch(Writer& writer) const;
  void write_dropped(Writer& writer, const DroppedBatch& dropped) const;

  Mark mark_;
  LastEnd last_end_;
  CollectorTurn turn_;
  std::optional<Epoch> epoch_;
  uint64_t tally_ = 0;
  uint64_t pending_bytes_ = 0;
  std::multimap<std::string, DroppedBatch, std::less<>> dropped_;
  uint64_t dropped_until_ = 0;
  uint64_t unlisted_drops_through_ = 0;
  SharedBytes& shared_bytes_;
  std::map<uint64_t, SharedBytes::Hold> shared_;
};

}  // namespace relaymesh::custody
