#pragma once

#include <variant>

#include "custody/drop_list.h"
#include "custody/fork_count.h"
#include "custody/history/chain.h"
#include "custody/inbox/lease_record.h"

// All that the two sides of a session say to each other, inside the transport's seal. docs/contributors/storage.md
// gives the layouts. Each `decode` gives nothing for bytes that break them.

namespace relaymesh::custody {

/// The bits of what a receiver states for one stream. journal/next-formats.md gives out the others.
enum Ability : uint8_t { kReadsProperties = 1 << 0, kUnpacksMarkup = 1 << 2, kRefusesFullCompression = 1 << 4 };

constexpr uint64_t abilities_for(Compression accepted) {
  return (accepted >= Compression::kMarkup ? kUnpacksMarkup : 0) |
         (accepted < Compression::kFull ? kRefusesFullCompression : 0);
}
/// The most that both banks allow.
constexpr Compression agree(Compression wanted, uint64_t abilities) {
  if (wanted == Compression::kFull && (abilities & kRefusesFullCompression) == 0) return wanted;
  return (abilities & kUnpacksMarkup) != 0 ? std::min(wanted, Compression::kMarkup) : Compression::kNone;
}

/// The receiver's status. The chain is left out: the sender has it, and the signatures fail if the two differ.
struct Progress {
  uint64_t seq = 0;
  Signed stored;
  /// Through that batch. The sender asks which they are.
  Stops stops;
  /// A status leaves it out once it has been told.
  Mark mark;
  LargestBatch largest_batch;
  bool full = false;
  Cursor cursor;
  /// Each new number asks for an Echo.
  uint64_t challenge = 0;
  /// As in `Options`. A head's answer has it, and a status only if it has changed since.
  std::optional<uint64_t> label_format;
  /// Only in a head's answer. A receiver that states none runs a release before 0.6.0, and is refused.
  uint64_t abilities = 0;
  /// For the sender to keep. It is left out once the sender has it.
  CollectorTurn turn;

  /// As a receiver does that knows it has lost the bytes of an uncollected batch.
  [[nodiscard]] bool withholds_receipts() const { return stored == Signed{}; }
};

/// The sender signs after each *run*, and the receiver finds room for a whole run or none of it, so a full inbox
/// never stops short of a signature. A run is one batch, or several that together weigh no more than the receiver says.
inline constexpr uint64_t kMaxRunWeight = 1024 * 1024;
constexpr uint64_t run_weight(uint64_t batch_bytes) { return batch_bytes + 2048; }

/// A number for each of a session's channels, by name.
using ByChannel = std::map<std::string, uint64_t>;
inline constexpr size_t kMostListedChannels = 64;

/// Answered with a HeadAnswer, once all that the receiver has taken in is synced.
struct HeadQuestion {
  /// By the sender, which will need them from here if it loses its disk.
  Duration names_kept_for{};
  std::optional<Era> era;
  /// Of the last takeover there that the sender has heard of.
  uint64_t receivers_era = 0;
  /// The version of the sender's. Up to release 0.6.0, a sender keeps none.
  std::optional<uint64_t> drop_list_version;
};
struct HeadAnswer {
  /// What the receiver holds of the batch after its head.
  struct Part {
    LinkCheck check{};
    uint64_t chunks = 0;
  };

  /// Signatures in this channel's statuses leave it out.
  Epoch epoch{};
  Progress progress;
  Head head;
  uint64_t most_run_weight = kMaxRunWeight;
  /// The sender's own signature of the head.
  std::optional<Signed> sent;
  Part part;
  /// A place in the chain whose batches its bank has collected, or may collect, before they come again.
  Cursor ahead;
  /// The most that any position has stated.
  std::optional<ForkCount> forks;
  std::optional<Era> era;
  /// Only if it is later than the sender's.
  DropList drop_list;
};

inline constexpr size_t kMostHeadAnswerBytes = 1024;

/// The outcomes that the sender has synced, through one batch that the receiver has too. No later disk of the
/// receiver's can change them.
struct Agreement {
  uint64_t seq = 0;
  Stops stops;
};

/// Tells the receiver how far it must come before it may say "nothing newer". Answered with no bytes.
struct Position {
  uint64_t round = 0;  ///< The highest on a channel counts.
  uint64_t last = 0;
  /// Known to have been stored, by a receipt or by the receiving bank's cursor. No later batch has a receipt.
  uint64_t receipted = 0;
  /// No later batch was signed for another run of the receiver, so no other can have released one.
  uint64_t offered = 0;
  /// At the later of those two.
  crypto::Digest link{};
  /// Whether the head answer's `ahead` is on this chain. If not, other batches may have those numbers.
  bool has_ahead = true;
  bool forked = false;
  /// The receiver's own mark, which the stream gives back if the receiver has lost it.
  uint64_t collected = 0;
  /// If forked only because the receiver's batches are older than any name here, the last of them. Otherwise zero.
  uint64_t awaited = 0;
  /// The cursor of the receiver's status, if it is on this chain. Otherwise zero.
  Cursor read;
  /// As the sender has synced it.
  ForkCount forks;
  /// By channel, a collection that the stream cannot give back, since its mark is missing or under a revoked key. Only
  /// the stream's own channel counts.
  ByChannel unsigned_collected;
  /// The bank may have collected this far while the channel was out of the map, unheard. Zero once a mark covers that.
  /// Nothing if the sender knows of no end.
  std::optional<uint64_t> perhaps_collected;
  /// The last that the sender has synced.
  CollectorTurn turn;
  /// Empty once it has lapsed.
  DropList drop_list;
  /// Only if some batch could be stopped, and never up to release 0.7.0. Echoes bring the later ones.
  std::optional<Agreement> agreement;
  /// Set in reading: it has no `turn`, so a release before 0.6.0 sent it.
  bool is_too_old = false;

  [[nodiscard]] Cursor furthest() const { return {std::max(receipted, offered), link}; }
};

inline constexpr Duration kWithinAnyTime{kMaxSeq};

/// Answered with a NamesAnswer.
struct NamesQuestion {
  uint64_t after = 0;
  uint64_t through = 0;
  /// Names that were collected this recently come from the receiver's vault, if it has forgotten them.
  Duration within{};
  bool wants_heads = false;

  bool operator==(const NamesQuestion&) const = default;
};
/// It starts later than asked if older names are forgotten, and ends earlier if no more fit.
struct NamesAnswer {
  Checkpoint start;
  std::vector<Label> labels;
  /// Of those that are collected, by a clock that reads zero as this is answered.
  std::vector<Collection> collections;
  /// It starts later than asked because a volume of the vault cannot be read.
  bool follows_damage = false;
  /// The first signed heads over those names, by rising number, each with its `sent`. They date the receipts.
  std::vector<SignedHead> heads;
};
inline constexpr size_t kMostHeadBytes = 2 * sizeof(Signed) + 4;

inline constexpr size_t kFetchBytes = 32 * 1024;
/// Answered with kFetchBytes of the batch, or its rest, or no bytes if they are gone.
struct BytesQuestion {
  uint64_t seq = 0;
  uint64_t piece = 0;

  bool operator==(const BytesQuestion&) const = default;
};

inline constexpr size_t kMaxSmallBatches = 256;
constexpr uint64_t bytes_in_answer(uint64_t batch_bytes) { return batch_bytes + 3; }
/// Answered with each batch as a blob, which is empty if its bytes are gone. Together they fit in kFetchBytes.
struct SmallBatchesQuestion {
  uint64_t first = 0;
  uint64_t count = 0;

  bool operator==(const SmallBatchesQuestion&) const = default;
};

/// Asks for the batches in [first, last] on the stream of the opposite session, the latest first, in place of any that
/// were asked for before. Answered with no bytes. They may never come.
struct Recall {
  uint64_t first = 0;
  uint64_t last = 0;
  /// The sender reads `ReturnedRecord::channel`.
  bool in_any_channel = false;
};

/// Shows the receiver that this channel was still the sender's after its challenge. It follows a Position's answer, and
/// is answered with no bytes.
struct Echo {
  uint64_t challenge = 0;
  /// The number of a status's turn that is now synced, or zero.
  uint64_t kept_turn = 0;
  std::optional<Agreement> agreement;
};

/// When the sender heard of each collection. The receiver's own dates are too late after a refill or a stop, and the
/// sender will need true ones if it loses its disk. Answered with no bytes.
struct Dates {
  /// Rising, by a clock that reads zero as this is asked.
  std::vector<Collection> collections;
};
inline constexpr size_t kMostDates = 2049;

/// These fit in one answer however their fates alternate.
inline constexpr uint64_t kMostBatchesInStopsQuestion = 8192;
/// Answered with how far the answer goes, and the ranges of the stopped batches in (after, through] up to there. Or
/// with no bytes, if not even the vault has the first.
struct StopsQuestion {
  uint64_t after = 0;
  uint64_t through = 0;

  bool operator==(const StopsQuestion&) const = default;
};

/// The receiver's own proof, as JSON, of an outcome which its present disk has otherwise. Answered with no bytes, once
/// it has put that right. Up to release 0.7.0, only "in doubt" is sent or taken.
struct Correction {
  std::string proof;
};

/// Its place is a question's kind on the wire, so new ones go last.
using Question = std::variant<HeadQuestion, Position, NamesQuestion, BytesQuestion, SmallBatchesQuestion, Recall, Echo,
                              Dates, StopsQuestion, Correction>;

Bytes encode(const Progress& progress, const Epoch& usual = {});
Bytes encode(const Question& question);
Bytes encode(const HeadAnswer& answer);
Bytes encode(const NamesAnswer& answer);
std::optional<Progress> decode_progress(ByteView bytes, const Epoch& usual = {});
std::optional<Question> decode_question(ByteView bytes);
std::optional<HeadAnswer> decode_head_answer(ByteView bytes);
std::optional<NamesAnswer> decode_names_answer(ByteView bytes);

// The stream carries on from the head that the receiver gave, so its records need no numbers.

/// What the sender knows of a batch that can be stopped. The numbers are on the wire.
enum class Passage : uint8_t {
  /// No other run of the receiver can have had it, so its bank cannot have read it. It is void if it is stopped.
  kFirst,
  /// It is in doubt if it is stopped.
  kOfferedBefore,
  /// It has had its receipt, and is not judged again.
  kStored,
  /// The sender stops it, or it was stopped before. These two bring no bytes.
  kVoid,
  kInDoubt,
};
constexpr bool brings_bytes(Passage passage) { return passage < Passage::kVoid; }
constexpr Fate fate_if_stopped(Passage passage) {
  return passage == Passage::kFirst || passage == Passage::kVoid ? Fate::kVoid : Fate::kInDoubt;
}

/// Its chunks follow, each after the length of its frame, or after a zero if it is not compressed.
struct BatchRecord {
  std::string id;
  uint64_t bytes = 0;
  LinkCheck check{};
  std::string name;
  /// The receiver said that it has those before this one.
  uint64_t first_chunk = 0;
  Details details;
  Passage passage = Passage::kFirst;
  /// It is sent only in place of the bytes.
  crypto::Digest sha256{};

  [[nodiscard]] bool has_bytes() const { return brings_bytes(passage); }
};
/// The sender's signature of all so far.
struct SentRecord {
  Signed sent;
  /// A client sends nothing more until this run has its receipt.
  bool is_awaited = false;
};
/// The receiver's own word of what was collected, before it lost that. It is first in its stream. If it lies past
/// the receiver's head, perhaps a checkpoint follows, and then the names that lead to it.
struct CollectedRecord {
  Head head;
  Signed collected;
};
/// Skips what the sender has forgotten.
struct CheckpointRecord {
  Checkpoint checkpoint;
};
struct NameRecord {
  Label label;
};
/// A batch of the opposite session that was recalled. Its chunks follow.
struct ReturnedRecord {
  uint64_t seq = 0;
  uint64_t bytes = 0;
  /// Empty if that has the name of the stream's own.
  std::string channel;
};

/// Both banks' signatures of all so far, from before the receiver lost them. They keep its receipts' times true.
struct OldHeadRecord {
  Signed stored;
  Signed sent;
};

/// Its place is a record's kind on the wire, so new ones go last.
using Record =
    std::variant<BatchRecord, SentRecord, CollectedRecord, CheckpointRecord, NameRecord, ReturnedRecord, OldHeadRecord>;
/// Apart from a batch's details, and with them.
inline constexpr size_t kMaxRecordBytes = 1024;
inline constexpr size_t kMaxDetailedRecordBytes = kMaxRecordBytes + kMaxDetailsBytes;

/// One stream's records, each of which leaves out what it shares with those before.
class RecordCodec {
 public:
  void write(Writer& writer, const Record& record);
  /// Changes nothing, so that it can be tried again when more bytes have come.
  Record read(Reader& reader) const;
  /// Follows each record that was read.
  void note(const Record& record);

 private:
  std::string id_;
  Epoch epoch_{};
  Details details_;
};

/// Whether a batch may have this name.
bool is_valid_id(std::string_view id);

}  // namespace relaymesh::custody
