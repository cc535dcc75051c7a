#pragma once

#include <unordered_map>

#include "base/time.h"
#include "custody/chain.h"
#include "custody/quota.h"

namespace relaymesh::custody {

enum class Side : uint8_t { kOutbox, kInbox };

/// The first field of each record in the journal. The second is the number of its book, for those that have one.
enum class RecordKind : uint8_t {
  kOwner = 1,
  kClock,
  kOpen,
  kRebase,
  kAppend,
  kAttach,
  kTruncate,
  kHead,
  kCollect,
  kExpire,
  kForget,
};

/// What all the books of one side hold.
struct Totals {
  uint64_t bytes = 0;
  uint64_t names = 0;
};

/// All that one side of one session keeps across restarts. Every change also writes its record to `changes`.
class Book {
 public:
  struct SignedHead {
    uint64_t seq = 0;
    crypto::Signature signature{};
  };

  Book(uint64_t number, Side side, std::string peer, const Checkpoint& first, Writer& changes, Totals& totals);

  [[nodiscard]] Side side() const { return side_; }
  [[nodiscard]] const std::string& peer() const { return peer_; }
  [[nodiscard]] const Chain& chain() const { return chain_; }
  [[nodiscard]] uint64_t last() const { return chain_.last(); }
  [[nodiscard]] uint64_t collected() const {
    return collections_.empty() ? chain_.base().seq : collections_.back().seq;
  }
  [[nodiscard]] Duration last_collected_at() const { return collections_.empty() ? 0us : collections_.back().at; }
  [[nodiscard]] uint64_t expired() const { return expired_; }
  [[nodiscard]] const Share& bytes() const { return bytes_; }
  [[nodiscard]] const Share& names() const { return names_; }
  Share& bytes() { return bytes_; }
  Share& names() { return names_; }

  // For an outbox only.
  [[nodiscard]] std::optional<uint64_t> find(std::string_view id) const;
  [[nodiscard]] uint64_t receipted() const { return heads_.empty() ? chain_.base().seq : heads_.back().seq; }
  /// The first at or after `seq`, which has a receipt or is the base, and is not zero.
  [[nodiscard]] const SignedHead& head_over(uint64_t seq) const;
  [[nodiscard]] uint64_t pending_bytes() const { return pending_bytes_; }
  /// Whether the batch is not collected, and its bytes are not here.
  [[nodiscard]] bool lacks_bytes(uint64_t seq) const { return seq > collected() && !chain_.at(seq).payload; }
  /// The first such batch after `seq`.
  [[nodiscard]] std::optional<uint64_t> next_without_bytes(uint64_t seq) const;

  /// Drops every entry. An outbox then needs the head that signs the checkpoint.
  void rebase(const Checkpoint& base);
  void append(Label label, store::PayloadPtr payload);
  /// For an entry that has no bytes and has not expired.
  void attach(uint64_t seq, store::PayloadPtr payload);
  void truncate(uint64_t last);
  void add_head(const SignedHead& head);
  void collect(uint64_t through, Duration now);
  /// Lets go of the bytes, and then the names, of what was collected by these times.
  void age(Duration bytes_collected_by, Duration names_collected_by);

  /// Applies one stored record. One that makes no sense leaves the reader at fault.
  void replay(RecordKind kind, Reader& reader, const std::shared_ptr<store::Segments>& segments);
  void write_snapshot(Writer& writer) const;

 private:
  struct Collection {
    uint64_t seq = 0;
    Duration at{};
  };

  Writer& record(Writer& writer, RecordKind kind) const;
  void expire(uint64_t through);
  void forget(uint64_t through);
  /// Takes the entries in (after, through] out of the indexes and the shares.
  void unlist(uint64_t after, uint64_t through);
  void set_payload(Entry& entry, store::PayloadPtr payload);
  [[nodiscard]] uint64_t bytes_between(uint64_t after, uint64_t through) const;
  [[nodiscard]] uint64_t collected_by(Duration time) const;

  uint64_t number_;
  Side side_;
  std::string peer_;
  Writer& changes_;
  Share bytes_;
  Share names_;

  // base <= expired <= collected <= last
  Chain chain_;
  uint64_t expired_ = 0;
  std::deque<Collection> collections_;
  std::deque<SignedHead> heads_;
  /// The keys point into the chain's entries.
  std::unordered_map<std::string_view, uint64_t> seq_by_id_;
  uint64_t pending_bytes_ = 0;
};

}  // namespace relaymesh::custody
