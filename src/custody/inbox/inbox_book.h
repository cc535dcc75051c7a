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

  using Book::Book;

  [[nodiscard]] const std::optional<Part>& part() const { return part_; }
  [[nodiscard]] uint64_t part_bytes() const { return part_room_.amount(); }
  /// How far the bank has collected batches that this disk lost, and that are still to come again.
  [[nodiscard]] uint64_t collected_ahead() const { return collected_ahead_; }
  /// A place at or after those, in the chain that they belong to.
  [[nodiscard]] const Cursor& ahead_chain() const { return ahead_chain_; }
  [[nodiscard]] Duration names_longer() const override { return names_longer_; }
  /// Whether the sender could still add to it when this was stored, so that a later disk may have had more.
  [[nodiscard]] bool is_open() const { return is_open_; }
  /// When the sender says that it heard of collections. They are only told back to it, and age nothing here.
  [[nodiscard]] const std::vector<Collection>& senders_dates() const { return senders_dates_; }
  [[nodiscard]] const LeaseRecord& lease() const { return lease_; }

  /// It takes the place of those that a refill had to sign before it came.
  void restore_head(const SignedHead& head);
  void keep_names_longer(Duration by);
  void set_open(bool is_open);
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
  bool is_open_ = false;
  std::vector<Collection> senders_dates_;
  LeaseRecord lease_;
};

}  // namespace relaymesh::custody
