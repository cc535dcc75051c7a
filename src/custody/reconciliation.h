#pragma once

#include <set>

#include "custody/context.h"
#include "custody/messages.h"
#include "protocol/channel.h"

// What a sender does when the receiver's head is not on its own chain, or it cannot refill the receiver.

namespace relaymesh::custody {

/// The receiver's chain, without bytes.
struct TheirChain {
  Chain chain;
  crypto::Signature base_signature{};
};

/// Asks the receiver for its names in (after, through], many pages at a time.
class NameSurvey {
 public:
  /// `done` may destroy the survey.
  NameSurvey(protocol::SendChannel& channel, uint64_t after, uint64_t through, std::function<void(TheirChain)> done);

 private:
  void ask(const NamesQuestion& question);
  void take_page(const NamesQuestion& question, NamesAnswer page);
  TheirChain assemble();

  protocol::SendChannel& channel_;
  uint64_t through_;
  std::function<void(TheirChain)> done_;
  uint64_t asked_through_ = 0;
  size_t open_questions_ = 0;
  std::multimap<uint64_t, NamesAnswer> pages_;
  Lifetime lifetime_;
};

/// Sorts the outbox's batches by what the receiver's chain says of them. Neither may change while this lives.
class Reconciliation {
 public:
  Reconciliation(const Book& ours, const TheirChain& theirs);

  /// Whether the receiver's chain leaves out or contradicts a batch that has a receipt.
  [[nodiscard]] bool diverged() const { return diverged_; }
  /// Nothing if the outbox can follow the receiver with no decision by an operator.
  [[nodiscard]] std::optional<Fork> fork() const;

  /// Rewrites the outbox as the receiver's chain, followed by the batches that are not in doubt and those that
  /// `resend` names. Returns the last number that kept its meaning.
  uint64_t adopt(Book& ours, const store::Store& store, const std::set<std::string>& resend) const;

 private:
  /// One of our batches that the receiver's chain does not show.
  struct Leftover {
    uint64_t seq = 0;
    bool in_doubt = false;
    bool can_resend = false;
  };

  const Book& ours_;
  const TheirChain& theirs_;
  /// The last number at which the chains are the same, if they overlap at one.
  std::optional<uint64_t> agreed_;
  bool diverged_ = false;
  std::vector<Leftover> leftovers_;
  /// Our bytes of batches that the receiver has too, by its numbers.
  std::map<uint64_t, store::PayloadPtr> delivered_;
};

}  // namespace relaymesh::custody
