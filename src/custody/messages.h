#pragma once

#include <variant>

#include "custody/chain.h"

// All that the two sides of a session say to each other, inside the transport's seal. docs/storage.md gives the
// layouts. Each `decode` gives nothing for bytes that break them.

namespace relaymesh::custody {

/// The receiver's status. The chain is left out: the sender has it, and the signature fails if the two differ.
struct Progress {
  uint64_t seq = 0;
  uint64_t collected = 0;
  crypto::Signature signature{};
};

/// Answered with a HeadAnswer, once all that the receiver has taken in is synced.
struct HeadQuestion {};
struct HeadAnswer {
  Progress progress;
  crypto::Digest chain{};
};

/// Tells the receiver how far it must come before it may say "nothing newer". Answered with no bytes.
struct Position {
  uint64_t round = 0;  ///< The highest on a channel counts.
  uint64_t last = 0;
  bool forked = false;
};

/// Answered with a NamesAnswer.
struct NamesQuestion {
  uint64_t after = 0;
  uint64_t through = 0;
};
/// It starts later than asked if older names are forgotten, and ends earlier if no more fit.
struct NamesAnswer {
  Checkpoint start;
  crypto::Signature signature{};
  std::vector<Label> labels;
};

inline constexpr size_t kFetchBytes = 32 * 1024;
/// Answered with kFetchBytes of the batch, or its rest, or no bytes if they are gone.
struct BytesQuestion {
  uint64_t seq = 0;
  uint64_t piece = 0;
};

using Question = std::variant<HeadQuestion, Position, NamesQuestion, BytesQuestion>;

Bytes encode(const Progress& progress);
Bytes encode(const Question& question);
Bytes encode(const HeadAnswer& answer);
Bytes encode(const NamesAnswer& answer);
std::optional<Progress> decode_progress(ByteView bytes);
std::optional<Question> decode_question(ByteView bytes);
std::optional<HeadAnswer> decode_head_answer(ByteView bytes);
std::optional<NamesAnswer> decode_names_answer(ByteView bytes);

// The stream carries on from the head that the receiver gave, so its records need no numbers.

/// Its chunks follow, each after the length of its zstd frame, or after a zero if it is not compressed.
struct BatchRecord {
  std::string id;
  uint64_t bytes = 0;
  /// The start of its link, so that no fault at the sender makes the receiver store a batch as another.
  std::array<uint8_t, 4> check{};
};
/// A batch whose bytes the sender no longer has, since it was collected.
struct NameRecord {
  Label label;
};
/// Skips what the sender has forgotten. The receiver itself once signed it.
struct CheckpointRecord {
  Checkpoint checkpoint;
  crypto::Signature signature{};
};
/// What the receiver had said was collected, before it lost that.
struct CollectedRecord {
  uint64_t through = 0;
};

using Record = std::variant<BatchRecord, NameRecord, CheckpointRecord, CollectedRecord>;
inline constexpr size_t kMaxRecordBytes = 384;

/// A batch's name is sent as its difference from that of the stream's previous BatchRecord.
void write_record(Writer& writer, const Record& record, std::string_view previous_id);
Record read_record(Reader& reader, std::string_view previous_id);

/// Whether a batch may have this name.
bool is_valid_id(std::string_view id);

}  // namespace relaymesh::custody
