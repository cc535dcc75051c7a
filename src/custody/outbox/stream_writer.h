#pragma once

#include "custody/compression/markup.h"
#include "custody/receipts/notary.h"
#include "custody/recovery/answerer.h"
#include "protocol/channel.h"

namespace relaymesh::custody {

/// Writes an outbox's batches to one channel, as fast as it has room. Reading and compressing run ahead, side by
/// side, off the runtime's thread. Markup is packed in order, since a chunk depends on those before it.
class StreamWriter {
 public:
  struct Start {
    /// It is on the book's chain, or before it.
    const HeadAnswer& receiver;
    /// Whether to give the receiver the book's mark, which is then its own genuine one.
    bool restores_mark = false;
    /// Is asked as each batch that can be stopped is begun.
    std::function<Passage(uint64_t seq, const Label&)> passage_of;
  };

  /// Carries on from where the receiver is. `sign` gives the signature of the batches through a head.
  StreamWriter(StoreContext& context, OutboxBook& book, protocol::SendChannel& channel, const Start& start,
               OutboxStats& stats, std::function<Signed(const Head&)> sign,
               std::function<void(const std::string&)> abort);
  StreamWriter(const StreamWriter&) = delete;
  StreamWriter& operator=(const StreamWriter&) = delete;
  ~StreamWriter();

  /// Signs at the next chance, even if no batch has gone since it last did.
  void sign_again() { owes_signature_ = true; }
  /// Batches through `seq` are synced, and may be sent. If the last `is_awaited`, it has no batching delay.
  void allow(uint64_t seq, bool is_awaited = false);
  void pump();
  [[nodiscard]] uint64_t last_begun() const { return seq_; }
  [[nodiscard]] uint64_t last_signed() const { return signed_seq_; }
  /// Whether some of the last begun batch's bytes have yet to be written.
  [[nodiscard]] bool is_within_batch() const { return payload_ && !is_returning_; }

 private:
  /// Records, and perhaps one chunk after them.
  struct Part {
    Writer records;
    std::optional<store::Extent> extent;
    /// Empty until it is read from the disk.
    store::Pieces chunk;
    /// Zero for a returned batch, which is the peer's and so is never compressed.
    uint64_t seq = 0;
    /// Of the batch, through this chunk.
    uint64_t end = 0;
    /// How many chunks it stands for, if it is compressed only to see what that would save.
    uint64_t sample_weight = 0;
    uint64_t saved_bytes = 0;
    /// The receiver has the chunk. It is read only to learn whether the next begins in a comment or CDATA.
    bool is_passed = false;
    Compression compression = Compression::kNone;

    [[nodiscard]] bool is_first() const { return end == extent.value_or(store::Extent()).size; }
  };
  /// What is prepared in one go. It belongs to its job while there is one.
  struct Load {
    std::vector<Part> parts;
    store::Pieces stream;

    /// The first of the book's batches that could not be read, and why.
    std::optional<std::pair<uint64_t, Error>> unreadable;

    /// Blocks. It may be run again. Unless `any_damage_fails`, damage to the book's own batches is only noted.
    store::DiskStatus read(store::Disk& disk, bool any_damage_fails);
    void encode(markup::Packer& packer, bool only_samples);
  };
  struct Slot {
    enum class Stage : uint8_t { kReading, kRead, kEncoding, kReady };

    std::shared_ptr<Load> load = std::make_shared<Load>();
    /// Keeps the chunks on the disk until they are read.
    std::vector<store::PayloadPtr> payloads;
    uint64_t bytes = 0;
    Stage stage = Stage::kRead;
  };

  [[nodiscard]] bool has_more() const;
  /// A batch that has been signed is in doubt if it is stopped after its receiver's restart. So none that can be
  /// stopped is signed into a channel from which nothing leaves.
  [[nodiscard]] bool holds_signature() const;
  void look_for_recalled();
  /// Whether the next name is to come from a part of the vault that is not in hand.
  [[nodiscard]] bool awaits_vault() const;
  void look_in_vault();
  void start_slot();
  /// Says whether there was a slot whose turn it was.
  bool encode_next_slot();
  Compression choose_compression(const Part& part);
  void give_up(uint64_t seq, const Error& cause);
  Part next_part();
  Read<void> write_record(Part& part);
  /// Nothing if the book no longer has what must come next.
  Read<std::optional<Record>> next_record();
  /// For the batch that has just been begun, if the receiver had signed for it.
  Read<std::optional<OldHeadRecord>> take_old_head();
  Record begin_batch(const Entry& entry);
  uint64_t draw_sample_weight();
  void write_slot(const Slot& slot);
  [[nodiscard]] uint64_t bytes_to_come() const;

  StoreContext& context_;
  OutboxBook& book_;
  protocol::SendChannel& channel_;
  OutboxStats& stats_;
  std::function<Signed(const Head&)> sign_;
  std::function<void(const std::string&)> abort_;
  std::function<Passage(uint64_t, const Label&)> passage_of_;
  bool aborted_ = false;

  uint64_t allowed_ = 0;
  bool is_awaited_ = false;
  /// The last batch that has been begun.
  uint64_t seq_;
  uint64_t signed_seq_ = seq_;
  /// The receiver has lost the heads in (after, through].
  uint64_t old_heads_after_;
  uint64_t old_heads_through_;
  /// Of the stored names since the last of those that was sent. A later head must not date their receipts.
  SigningTime first_expiry_ = SigningTime::max();
  /// The next record, if there is one.
  std::optional<OldHeadRecord> old_head_;
  std::optional<CollectedRecord> mark_to_restore_;
  /// Batches through this one are collected, and go as names alone.
  uint64_t names_through_ = 0;
  /// The forgotten names between an old receiver's head and the book's. A checkpoint could skip them, but the receiver
  /// must then drop its collected batches, since nothing shows that they are of this chain.
  struct Bridge {
    ForgottenNames names;
    /// The receiver's.
    Head start;
    /// Of the stretch in hand. Zero if the vault has a gap.
    Head end = start;
    /// Null during a first pass, which sends nothing and finds whether the vault has them all. A receiver takes a
    /// checkpoint only before the first name.
    const Chain* stretch = nullptr;
    bool is_whole = false;
    bool is_looking = false;
  };
  std::unique_ptr<Bridge> bridge_;
  /// As in `CheckpointRecord`.
  HeadAnswer::Part part_;
  uint64_t most_run_weight_;
  uint64_t run_weight_ = 0;
  bool owes_signature_ = false;
  bool signs_later_ = false;  ///< One signature serves all the batches that share a generation.
  Instant left_at_ = Instant::min();
  RecordCodec codec_;
  WayBack& way_back_;
  /// The next to send back. Returned batches take turns with runs.
  std::optional<Answerer::Returned> recalled_;
  /// The last that was taken, by channel.
  std::map<std::string, uint64_t> recalled_seqs_;
  bool is_returning_ = false;
  /// Null between batches.
  store::PayloadPtr payload_;
  size_t next_chunk_ = 0;
  /// Of that batch, the receiver has so many.
  size_t kept_chunks_ = 0;

  Compression compression_;
  /// Full compression is not in use, and that is this bank's own choice.
  bool takes_samples_ = false;
  /// It belongs to a job while `is_packing_`.
  std::shared_ptr<markup::Packer> packer_ = std::make_shared<markup::Packer>();
  bool is_packing_ = false;
  /// Of the batch whose chunk was encoded last.
  bool is_xml_ = false;

  std::deque<Slot> slots_;
  uint64_t slot_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace relaymesh::custody
