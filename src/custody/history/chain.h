#pragma once

#include <algorithm>
#include <deque>

#include "base/codec.h"
#include "custody/receipts/receipt.h"
#include "custody/types.h"
#include "store/segments.h"

// A session's hash chain. Each link joins the one before it with its batch. Every 8th link also takes in the link
// 8 back, every 64th the one 64 back, and so on, which keeps a proof short however far away the signed head is.

namespace relaymesh::custody {

inline constexpr size_t kChainLevels = 8;

/// What the chain says of a batch.
struct Label {
  std::string id;
  uint64_t bytes = 0;
  crypto::Digest sha256{};
  /// Of its file. Usually empty.
  std::string name;
  Details details;
  /// It is no part of the chain, and travels with it.
  Fate fate = Fate::kStored;

  bool operator==(const Label&) const = default;
  /// Whenever each was accepted.
  [[nodiscard]] bool is_same_batch(const Label& other) const {
    return std::tie(id, bytes, sha256, name) == std::tie(other.id, other.bytes, other.sha256, other.name);
  }
};

/// The start of a link, which tells one batch from another unless somebody works to make them agree.
using LinkCheck = std::array<uint8_t, 4>;
inline LinkCheck check_of(const crypto::Digest& link) { return Reader(link).array<sizeof(LinkCheck)>(); }

struct Entry {
  Label label;
  crypto::Digest chain{};
  /// Null when this gateway does not have the bytes.
  store::PayloadPtr payload;
  /// The digest of its label and number, from which its link and the steps of proofs are made. A chain sets it.
  crypto::Digest leaf{};

  [[nodiscard]] BatchInfo info(uint64_t seq) const {
    return {seq, label.id, label.bytes, label.sha256, chain, label.name, label.details, label.fate};
  }
};

/// All that is needed to carry the chain on after `seq`.
struct Checkpoint {
  uint64_t seq = 0;
  /// For each level, the link at the last multiple of 8^level.
  std::array<crypto::Digest, kChainLevels> links{};
  Stops stops;

  static Checkpoint first(std::string_view from, std::string_view to, std::string_view channel = {});
  [[nodiscard]] Head head() const;
};

/// The batches through `seq` were collected by this time of the books' clock. It is negative for those that a new
/// disk has learned to be older than itself.
struct Collection {
  uint64_t seq = 0;
  Duration at{};

  bool operator==(const Collection&) const = default;
};

/// Those of the rising `collections` that date the batches in (after, through], with none past `through`.
template <typename Collections>
std::vector<Collection> collections_within(const Collections& collections, uint64_t after, uint64_t through) {
  std::vector<Collection> within;
  for (auto next = std::ranges::upper_bound(collections, after, {}, &Collection::seq);
       next != collections.end() && after < through; after = next++->seq) {
    within.push_back({std::min(next->seq, through), next->at});
  }
  return within;
}

/// Not empty ones. They are read to the end of the reader.
void write(Writer& writer, const Details& details);
Details read_details(Reader& reader);
/// Release 0.4.1 refuses one that has details.
void write_without_name(Writer& writer, const Label& label);
void write(Writer& writer, const Checkpoint& checkpoint);
Label read_without_name(Reader& reader);
Checkpoint read_checkpoint(Reader& reader);
/// A time of the books' clock, in two's complement.
Duration read_clock(Reader& reader);

/// It leaves out the details. Their digest is joined to it on the left, as the first step of the batch's proof, so a
/// verifier that knows nothing of them still arrives at the signed head.
crypto::Digest batch_digest(uint64_t seq, const Label& label);
crypto::Digest details_digest(const Details& details);
/// How many earlier links the link at `seq` takes in.
size_t levels_at(uint64_t seq);
crypto::Digest join(const crypto::Digest& left, const crypto::Digest& right);

/// The entries after a checkpoint. References to an entry last until it is removed.
class Chain {
 public:
  explicit Chain(const Checkpoint& base) : base_(base) {}

  [[nodiscard]] const Checkpoint& base() const { return base_; }
  [[nodiscard]] uint64_t last() const { return base_.seq + entries_.size(); }
  [[nodiscard]] uint64_t size() const { return entries_.size(); }
  [[nodiscard]] bool has(uint64_t seq) const { return seq > base_.seq && seq <= last(); }
  [[nodiscard]] const Entry& at(uint64_t seq) const { return entries_.at(seq - base_.seq - 1); }
  Entry& at(uint64_t seq) { return entries_.at(seq - base_.seq - 1); }

  /// These four take the base's number too.
  [[nodiscard]] const crypto::Digest& link(uint64_t seq) const { return at_level(seq, 0); }
  [[nodiscard]] Checkpoint checkpoint(uint64_t seq) const;
  [[nodiscard]] Head head(uint64_t seq) const { return checkpoint(seq).head(); }
  [[nodiscard]] const Stops& stops(uint64_t seq) const;
  /// Those in (after, through].
  [[nodiscard]] StoppedRanges stopped(uint64_t after, uint64_t through) const;
  /// Of the entries' properties and the like.
  [[nodiscard]] uint64_t detail_bytes() const { return detail_bytes_; }

  /// The link that this batch would make as the next.
  [[nodiscard]] crypto::Digest next_link(const Label& label) const;
  Entry& append(Label label);
  /// It takes a hash for each later entry that is stopped.
  void set_fate(uint64_t seq, Fate fate);
  void keep_through(uint64_t seq);
  void forget_through(uint64_t seq);

  /// The steps from the digest of the batch at `seq` to the link at `head`.
  [[nodiscard]] std::vector<ProofStep> prove(uint64_t seq, uint64_t head) const;
  /// For a chain in parts: the links that such a proof passes, and the steps that make each.
  struct Stop {
    uint64_t seq = 0;
    /// By which the proof arrives. Nothing at its start.
    std::optional<size_t> level;

    bool operator==(const Stop&) const = default;
  };
  static std::vector<Stop> way(uint64_t seq, uint64_t head);
  void add_steps(const Stop& stop, std::vector<ProofStep>& proof) const;

 private:
  /// The link at the last multiple of 8^level, up to `seq`.
  [[nodiscard]] const crypto::Digest& at_level(uint64_t seq, size_t level) const;
  /// The leaf of the batch at `seq`, joined with the earlier links of this many levels.
  [[nodiscard]] crypto::Digest fold(uint64_t seq, crypto::Digest hash, size_t levels) const;

  Checkpoint base_;
  std::deque<Entry> entries_;
  /// Through each entry that is stopped.
  std::vector<Stops> stops_;
  uint64_t detail_bytes_ = 0;
};

}  // namespace relaymesh::custody
