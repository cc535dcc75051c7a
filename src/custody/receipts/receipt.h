#pragma once

#include "base/result.h"
#include "custody/receipts/signed_head.h"
#include "custody/types.h"

namespace relaymesh::custody {

/// One step from a batch towards a signed head: the hash so far is joined with another.
struct ProofStep {
  bool on_left = false;  ///< Where `hash` goes.
  crypto::Digest hash{};
};

/// A page of the archive, and a run, give a longer list of stopped batches only once for each head.
inline constexpr size_t kMostRepeatedRanges = 128;

/// The sending bank's signed word that it sent a batch, and the receiving bank's that it stored it.
/// If the batch was stopped, the same document is the proof of that, and no receipt.
struct Receipt {
  std::string from;
  std::string to;
  std::string id;
  /// Of its file, if it has one.
  std::string name;
  uint64_t seq = 0;
  uint64_t bytes = 0;
  crypto::Digest sha256{};
  /// The chain after this batch, as the receiver's `Chain` header gives it.
  crypto::Digest chain{};
  std::vector<ProofStep> proof;
  uint64_t head_seq = 0;
  crypto::Digest other_links{};
  Signed stored;
  /// Nothing in version 1, which has no `other_links` either, and only the signature of `stored`.
  std::optional<Signed> sent;
  /// If it was signed again after a revocation, the time in the first one. No signature covers that.
  std::optional<SigningTime> first_stored_at;
  /// Both signatures cover it.
  std::string channel;
  Details details;
  /// Before this batch, and then all from it through the head.
  Stops earlier_stops;
  StoppedRanges stopped;
  /// Only in a page of the archive: `stopped` has no batch but this one. An earlier receipt there lists them all.
  bool is_abridged = false;

  [[nodiscard]] Fate fate() const { return fate_in(stopped, seq); }
  [[nodiscard]] BatchInfo info() const { return {seq, id, bytes, sha256, chain, name, details, fate()}; }
  /// Which period it belongs to.
  [[nodiscard]] SigningTime filed_at() const { return first_stored_at.value_or(stored.time); }
};

/// One JSON object, as the API serves it.
std::string to_json(const Receipt& receipt);
void append_json(std::string& text, const Receipt& receipt);
/// For reserving room.
size_t usual_json_bytes(const Receipt& receipt);
/// As a string of JSON.
void append_quoted(std::string& text, std::string_view words);
Result<Receipt> parse_receipt(std::string_view json);

/// As in `2027-01-06T09:30:00.250Z`.
std::string to_text(SigningTime time);
/// Takes only what `to_text` gives.
std::optional<SigningTime> parse_signing_time(const std::string& text);
/// Any time of RFC 3339, from 1970 on. It drops what is under a millisecond.
std::optional<SigningTime> parse_rfc3339(std::string_view text);

/// Needs no gateway. Accepts keys that were retired since. If a revoked key signed it, it fails and says so.
Status verify_fate(const Receipt& receipt, const network::Map& map);
/// The same for one of a series, whose list of stopped batches may be that of the last one, and is then hashed once.
class ReceiptSeries {
 public:
  Status verify_fate(const Receipt& receipt, const network::Map& map);

 private:
  Result<Stops> stops_at_head(const Receipt& receipt);
  /// Whether the list in hand goes on with what that receipt says.
  bool reaches(const Receipt& receipt);

  /// The list in hand has all the stopped batches in (`after_`, `head_seq_`], and `before_` stands for the others.
  uint64_t after_ = 0;
  uint64_t head_seq_ = 0;
  Stops before_;
  StoppedRanges ranges_;
  Stops at_head_;
};
/// As `verify_fate`, and it fails unless the batch was stored.
Status verify(const Receipt& receipt, const network::Map& map);
/// In words, for a batch that is stopped. `to` is its receiver.
std::string describe_stop(Fate fate, std::string_view to);

}  // namespace relaymesh::custody
