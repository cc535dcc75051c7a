#pragma once

#include <set>

#include "simulator/gateway.h"

namespace relaymesh::simulator {

/// One batch, as its bank knows it.
struct Batch {
  custody::Submission submission;
  Buffer bytes;
  Instant first_sent = Instant::max();
  /// Of the latest submission that was answered "pending".
  Instant pending_sent = Instant::min();
  Instant pending_answered = Instant::max();
  Instant receipted = Instant::max();
  uint64_t seq = 0;
  bool released = false;
  /// Its bank gives up on it if its first submission is refused. No batch names it in `after`.
  bool is_optional = false;
  bool is_withdrawn = false;
  uint32_t submissions = 0;

  [[nodiscard]] const std::string& id() const { return submission.id; }
  [[nodiscard]] bool has_receipt() const { return receipted != Instant::max(); }
};

/// When a gateway last lost its disk, or ran on two. Promises that rest on its disk alone start afresh after that.
struct DiskLoss {
  Instant until = Instant::min();

  [[nodiscard]] bool none_since(Instant since) const { return until < since; }
};

/// What the two banks of one channel have seen, judged against promises 1 to 3 as it happens.
class History {
 public:
  History(NodeId from, std::string channel, const network::Map& map, const DiskLoss& sender, const DiskLoss& receiver,
          Log& log);

  void on_pending(Batch& batch, Instant sent);
  void on_receipt(Batch& batch, const custody::Receipt& receipt);
  void on_put_refused(Batch& batch, const custody::Refusal& refusal, Instant sent);
  void on_release(uint64_t seq, const Released& released, Instant asked);
  void on_nothing_newer(uint64_t seq, Instant asked, bool confirmed);
  /// `stored` is the last number that the refusing process holds.
  void on_get_refused(uint64_t seq, const custody::Refusal& refusal, Instant asked, bool confirmed, uint64_t stored);
  /// The receiving bank has read this far, and is about to say so.
  void on_collecting(uint64_t through) { collected_ = std::max(collected_, through); }
  /// What a live gateway shows must agree with what its bank was told, and said.
  void check_sender(const custody::Custody& custody);
  void check_receiver(const custody::Custody& custody);
  /// A gateway has just read its disk, and has spoken to no one.
  void on_sender_start(const custody::Custody& custody);
  void on_receiver_start(const custody::Custody& custody);

  /// Both disks have been lost, so a fork is lawful and only exactness is promised.
  void allow_forks() { may_fork_ = true; }
  [[nodiscard]] bool may_fork() const { return may_fork_; }

  void allow_removals() { may_be_removed_ = true; }

  /// When a batch last got its first receipt, or was first released.
  [[nodiscard]] Instant last_news() const { return last_news_; }

  const NodeId from;
  const std::string channel;
  std::deque<Batch> batches;

 private:
  [[nodiscard]] custody::Refusal::Code unknown() const {
    return channel.empty() ? custody::Refusal::Code::kUnknownPeer : custody::Refusal::Code::kUnknownChannel;
  }
  void check_exactness(const Batch& batch, uint64_t bytes, const crypto::Digest& sha256);
  void check_place(Batch& batch, uint64_t seq, const crypto::Digest& chain);
  void check_order(const Batch& batch);
  /// The batch had its receipt when the receiver was asked, from the disk that the receiver still has.
  [[nodiscard]] bool must_hold(uint64_t seq, Instant asked) const;
  void note_stored(uint64_t seq, Instant since);

  const network::Map& map_;
  const DiskLoss& sender_;
  const DiskLoss& receiver_;
  Log& log_;
  bool may_fork_ = false;
  bool may_be_removed_ = false;
  uint64_t collected_ = 0;
  Instant last_news_;
  std::map<uint64_t, std::pair<std::string, crypto::Digest>> places_;  ///< The name and chain at each number.
  std::map<uint64_t, Instant> stored_since_;  ///< Each number was on the receiver's disk at some time after this.
};

}  // namespace relaymesh::simulator
