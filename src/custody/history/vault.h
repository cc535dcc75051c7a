#pragma once

#include <deque>

#include "base/time.h"
#include "custody/history/slice.h"
#include "custody/receipts/receipt_query.h"

namespace relaymesh::custody {

/// Receipts of one session, of which only these few facts are in memory.
struct Volume {
  /// Within an era the numbers rise. A new one starts when the chain has been cut back or replaced.
  uint64_t era = 0;
  uint64_t last = 0;
  /// Of its receipts' `filed_at`.
  SigningTime earliest = SigningTime::max();
  SigningTime latest;
  /// The books' clock when it was last added to, or when those names were due if they went early.
  Duration added_at{};
  uint64_t bytes = 0;
  /// Null while it is open.
  store::PayloadPtr payload;
  /// In an inbox, all its batches were collected by this time. Nothing if that is known only to be by `added_at`.
  std::optional<Duration> collected_at;

  [[nodiscard]] ReceiptCursor end() const { return {era, last}; }
};

/// Stands in for a volume that could not be read when its store was copied. It is an empty run, which no other has.
inline constexpr std::array<uint8_t, 1> kLostVolume{0};

/// The receipts of one book's forgotten names. They gather in the journal, in an open volume, until there are enough to
/// store as a batch's bytes are. Every change also writes its record to `changes`.
class Vault {
 public:
  Vault(uint64_t book_number, Writer& changes) : book_number_(book_number), changes_(changes) {}

  [[nodiscard]] const std::deque<Volume>& volumes() const { return volumes_; }
  /// Its era and last number stand even while it is empty.
  [[nodiscard]] const Volume& open_volume() const { return open_; }
  [[nodiscard]] const Bytes& open_bytes() const { return open_bytes_; }
  /// The era of receipts that follow this number.
  [[nodiscard]] uint64_t era_after(uint64_t seq) const { return open_.era + (seq < open_.last ? 1 : 0); }
  /// The base of its book's chain, if the vault does not end there. Otherwise zero.
  [[nodiscard]] uint64_t lacks_before(uint64_t base) const { return bytes() == 0 || open_.last < base ? base : 0; }
  [[nodiscard]] uint64_t bytes() const { return closed_bytes_ + open_bytes_.size(); }

  /// Fails once names have gone whose receipts could not be read. The disk still has them, since its store failed then.
  [[nodiscard]] const Read<void>& check_whole() const { return whole_; }
  void note_gap(const Unreadable& cause) { whole_ = tl::unexpected(cause); }

  /// `open` describes the open volume with these bytes added.
  void add(const Volume& open, ByteView bytes);
  /// `volume` takes the place of the open one, and has its payload.
  void close(Volume volume);
  /// `stand_in` holds `kLostVolume`. Only a snapshot stores this.
  void lose(size_t place, store::PayloadPtr stand_in);
  /// Drops the volumes that were last added to by this time.
  void expire(Duration added_by);

  void replay(RecordKind kind, RecordReader& record, const std::shared_ptr<store::Segments>& segments);
  void write_snapshot(Writer& writer) const;

 private:
  void write_open(Writer& writer, ByteView bytes) const;
  void write_closed(Writer& writer, const Volume& volume) const;

  uint64_t book_number_;
  Writer& changes_;
  std::deque<Volume> volumes_;
  uint64_t closed_bytes_ = 0;
  Read<void> whole_;
  Volume open_;
  Bytes open_bytes_;
};

}  // namespace relaymesh::custody
