#pragma once

#include "custody/book.h"
#include "custody/inbox/lease_record.h"

namespace relaymesh::custody {

/// The receiving side's book, or one of its remnants.
class InboxBook final : public Book {
 public:
  /// The start of the batch that will be an inbox's next.
  struct Part {
    uint64_t bytes = 0;  ///< Of the whole batch.
    LinkCheck check{};
    size_t chunks = 0;
    crypto::Sha256::Midstate midstate{};  ///< After those chunks.
    /// Has at least those chunks.
    std::shared_ptr<store::Payload> payload;
  };

  /// How long this disk was known to have all that its sender had receipts for. A backup's says the same of the backup,
  /// so each field names what it is true of.
  struct Certainty {
    /// A version of the map that had dropped the channel by then. Zero while the sender can still add to it.
    uint64_t ended_by = 0;
    /// The era of the group that compared it. Zero again once the whole group has stopped, since until then its
    /// members let no older disk serve in that era.
    uint64_t era = 0;

    bool operator==(const Certainty&) const = default;
  };

  using Book::Book;

  [[nodiscard]] const std::optional<Part>& part() const { return part_; }
  [[nodiscard]] uint64_t part_bytes() const { return part_room_.amount(); }
  /// How far the bank has collected batches that this disk lost, and that are still to come again.
  [[nodiscard]] uint64_t collected_ahead() const { return collected_ahead_; }
  /// A place at or after those, in the chain that they belong to.
  [[nodiscard]] const Cursor& ahead_chain() const { return ahead_chain_; }
  [[nodiscard]] Duration names_longer() const override { return names_longer_; }
  /// Nothing if the sender was never heard, or if release 0.4.1 saw the channel leave the map.
  [[nodiscard]] const std::optional<Certainty>& certainty() const { return certainty_; }
  /// The version of the last tombstone after which this disk served in the map, and knew all that was collected.
  [[nodiscard]] uint64_t settled_after_end() const { return settled_after_end_; }
  /// When the sender says that it heard of collections. They are only told back to it, and age nothing here.
  [[nodiscard]] const std::vector<Collection>& senders_dates() const { return senders_dates_; }
  [[nodiscard]] const LeaseRecord& lease() const { return lease_; }
  /// The sender has synced the same outcomes through this batch.
  [[nodiscard]] uint64_t agreed() const { return agreed_; }

  /// It takes the place of those that a refill had to sign before it came.
  void restore_head(const SignedHead& head);
  /// Drops the heads over that batch too, since they were signed for its old fate. A stopped batch has no bytes, so
  /// one that is to be stored is dropped with all that follow it, and must come again.
  Read<void> correct_fate(uint64_t seq, Fate fate);
  void set_agreed(uint64_t seq);
  void keep_names_longer(Duration by);
  void set_certainty(const std::optional<Certainty>& certainty);
  void set_settled_after_end(uint64_t version);
  void set_collected_ahead(uint64_t through, const Cursor& chain = {});
  void set_senders_dates(std::vector<Collection> dates);
  void set_lease(LeaseRecord lease);
  /// If there is a part already, this is a longer one of the same batch.
  void save_part(Part part);
  void drop_part();

  void copy_marks(const Book& from) override;
  void replace(History history) override;
  void append(Label label, store::PayloadPtr payload) override;
  bool note_losses(const store::Segments& segments) override;
  void replay(RecordKind kind, RecordReader& record) override;

 private:
  void write_side(Writer& writer) const override;
  void write_terms(Writer& writer) const;
  void write_ahead(Writer& writer) const;
  void write_senders_dates(Writer& writer) const;
  void write_part(Writer& writer, size_t first_chunk) const;
  void replay_part(Reader& reader);

  std::optional<Part> part_;
  Reservation part_room_{bytes()};
  uint64_t collected_ahead_ = 0;
  Cursor ahead_chain_;
  Duration names_longer_{};
  std::optional<Certainty> certainty_;
  uint64_t settled_after_end_ = 0;
  std::vector<Collection> senders_dates_;
  LeaseRecord lease_;
  uint64_t agreed_ = 0;
};

}  // namespace relaymesh::custody
