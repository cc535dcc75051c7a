#pragma once

#include <set>

#include "custody/history/archiver.h"
#include "custody/messages.h"
#include "custody/receipts/notary.h"
#include "custody/recovery/decision.h"
#include "protocol/channel.h"

// What a sender does when the receiver's head is not on its own chain, or it cannot refill the receiver.

namespace relaymesh::custody {

inline constexpr std::string_view kSendItAgain =
    "the bytes of a batch that is pending here cannot be read, or are gone. Send it again";

/// Asks the receiver for its names in (after, through], many pages at a time. It archives those that are collected.
class NameSurvey {
 public:
  struct Range {
    uint64_t after = 0;
    uint64_t collected = 0;
    uint64_t through = 0;
    Duration within{};
  };

  /// `done` gets the receiver's chain without bytes, with those of its heads that both banks signed, or nothing if an
  /// answer was not to the question. It may destroy the survey.
  NameSurvey(StoreContext& context, const Notary& notary, protocol::SendChannel& channel, const Range& range,
             std::function<void(std::optional<History>)> done);

  /// When the names so far were collected, by the receiver's word and this gateway's clock.
  [[nodiscard]] const std::vector<Collection>& collections() const { return collections_; }
  /// The last name that damage to the receiver's vault has kept back, or zero.
  [[nodiscard]] uint64_t hidden_through() const { return hidden_through_; }

 private:
  void note_collection(Collection collection);
  void ask(NamesQuestion question);
  void take_page(const NamesQuestion& question, NamesAnswer page);
  void advance();
  void finish(std::optional<History> theirs);

  StoreContext& context_;
  const Notary& notary_;
  protocol::SendChannel& channel_;
  Range range_;
  Duration began_at_;
  std::function<void(std::optional<History>)> done_;
  uint64_t asked_through_ = 0;
  uint64_t hidden_through_ = 0;
  /// By where each starts.
  std::multiset<uint64_t> open_questions_;
  /// Those that have overtaken another.
  std::multimap<uint64_t, NamesAnswer> pages_;
  std::optional<History> theirs_;
  std::vector<Collection> collections_;
  Archiver archiver_;
  Lifetime lifetime_;
};

/// Sorts the outbox's batches by what the receiver's chain says of them. Neither may change while this lives.
class Reconciliation {
 public:
  static Read<Reconciliation> of(const OutboxBook& ours, History& theirs, const ChainComparison& chains);

  /// Whether the receiver's chain leaves out or contradicts a batch that has a receipt, or may leave out an uncollected
  /// one.
  [[nodiscard]] bool doubts_receipts() const { return diverged_ || unproven_; }
  /// Whether `adopt` would leave the outbox without names that are within its retention, so that a repeat of one would
  /// be delivered again.
  [[nodiscard]] bool hides_names() const { return hides_names_; }
  /// For a chain that this bank did not sign: none of the batches that it lacks is sent again unasked.
  void doubt_all();
  [[nodiscard]] bool has_doubts() const { return std::ranges::any_of(leftovers_, &Leftover::in_doubt); }
  /// Nothing if the outbox can follow the receiver now, with no decision by an operator.
  [[nodiscard]] std::optional<Fork> fork() const;

  /// Whether `adopt` takes the receiver's history in place of the outbox's, and does not copy from it.
  [[nodiscard]] bool replaces() const {
    return !agreed_ || theirs_.last() - *agreed_ > kMostNamesToCopy || uncollects_ || lacks_outcomes_;
  }
  /// Rewrites the outbox as the receiver's chain, followed by the batches that are not in doubt and those that
  /// `resend` names. It may use up the receiver's history. Returns the last number that kept its meaning.
  Read<uint64_t> adopt(OutboxBook& ours, const store::Store& store, const std::set<std::string>& resend) const;

 private:
  /// One of our batches that the receiver's chain does not show.
  struct Leftover {
    uint64_t seq = 0;
    Entry entry;
    bool in_doubt = false;
    bool can_resend = false;
  };

  Reconciliation(const OutboxBook& ours, History& theirs) : ours_(ours), theirs_(theirs) {}
  Read<void> sort(uint64_t their_mark, const Kinship& kinship);
  /// Whether the batch was put after one whose outcome neither gateway knows.
  [[nodiscard]] Read<bool> follows_unknown_outcome(const Label& label) const;

  const OutboxBook& ours_;
  History& theirs_;
  /// The last number at which the chains are the same, if they overlap at one.
  std::optional<uint64_t> agreed_;
  bool diverged_ = false;
  bool unproven_ = false;
  /// The outbox would lose its mark, and have batches as collected that the receiver no longer signs for.
  bool uncollects_ = false;
  /// As in `ChainComparison`. The outbox can then go on only from the receiver's oldest name.
  bool lacks_outcomes_ = false;
  /// Some leftover follows an unknown outcome.
  bool has_orphans_ = false;
  bool hides_names_ = false;
  std::vector<Leftover> leftovers_;
  /// Our bytes of batches that the receiver has too, by its numbers.
  std::map<uint64_t, store::PayloadPtr> delivered_;
};

}  // namespace relaymesh::custody
