#pragma once

#include <cstdint>
#include <optional>

// What a sender does about the head that its receiver shows. These functions read no disk and change nothing.

namespace relaymesh::custody {

/// An outbox that is further behind than this takes the receiver's history in place of its own, and does not copy it.
inline constexpr uint64_t kMostNamesToCopy = 65'536;

/// What the vaults have shown of two chains that may no longer overlap.
struct Kinship {
  uint64_t same_through = 0;
  bool differs = false;
  /// As `NameSurvey::hidden_through`.
  uint64_t hidden_through = 0;
};

/// The two chains, as far as the sender knows them.
struct ChainComparison {
  struct Ours {
    /// base <= collected <= receipted <= last
    uint64_t base = 0;
    uint64_t collected = 0;
    uint64_t receipted = 0;
    uint64_t last = 0;
    /// The receiver's head is short of what it had collected, and the book holds its genuine signature of that.
    bool can_restore_mark = false;
    /// Of a batch after the receiver's head.
    bool lacks_bytes = false;
    /// One of those may have been dropped since this disk was written.
    bool may_have_dropped = false;
    /// The receiver has stopped some pending batches, and no longer knows which.
    bool lacks_outcomes = false;
  };
  struct Theirs {
    uint64_t last = 0;
    uint64_t collected = 0;
    /// It is the start of this session's chain.
    bool is_empty = false;
    bool is_on_our_chain = false;
    /// By this bank.
    bool is_signed = false;
    /// In the epoch that last wrote this disk, and in the one that runs now.
    bool is_of_disks_epoch = false;
    bool is_of_this_epoch = false;
  };

  Ours ours;
  Theirs theirs;
  /// Nothing until it is learned.
  std::optional<Kinship> kinship;
  bool has_asked_for_old_heads = false;
};

/// The kinship, if the head alone shows it.
std::optional<Kinship> evident_kinship(const ChainComparison& chains);

/// Why a receiver that has lost collected batches cannot be refilled.
enum class RefillObstacle : uint8_t {
  kNone,
  kNoMark,
  /// A refill would skip batches that it holds uncollected, and no name here can vouch for.
  kOldBatches,
};
RefillObstacle refill_obstacle(const ChainComparison& chains);

/// Whether the receiver's head is on this chain, and all that it lacks can be sent. That may be a refill.
bool can_stream(const ChainComparison& chains);

/// Whether it could stream, if only the bank sent some pending batches again.
bool lacks_only_pending_bytes(const ChainComparison& chains);

enum class StepFromHead : uint8_t {
  kLookInVault,
  kAskForLink,
  /// An earlier run may have given receipts for batches that are pending here, which must keep their times.
  kAskForOldHeads,
  kStream,
  kSurveyPending,
  kSurveyAll,
  kForkAsUnsigned,
};
StepFromHead step_from_head(const ChainComparison& chains);

/// What the receiver's names have shown.
struct Findings {
  /// They go back as far as any could.
  bool is_whole = false;
  bool doubts_receipts = false;
  bool is_fork = false;
  /// The operator has decided, and the receiver has heard of the fork.
  bool is_resolved = false;
};

enum class StepFromSurvey : uint8_t { kResolve, kStream, kSurveyAll, kFork, kAdopt };
StepFromSurvey step_from_survey(const ChainComparison& chains, const Findings& findings);

}  // namespace relaymesh::custody
