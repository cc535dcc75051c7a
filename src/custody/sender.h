#pragma once

#include "custody/fetcher.h"
#include "custody/reconciliation.h"
#include "custody/stream_writer.h"

namespace relaymesh::custody {

/// The sending side of one session, towards its receiver. On each channel it first brings the book into agreement
/// with the receiver's chain, then streams what is synced and records the signed heads.
class Sender : public protocol::StreamSource {
 public:
  /// `on_news(seq)` follows a change for the batches through `seq`: a receipt, a new number, or a fork.
  Sender(Context& context, Book& book, NodeId to, std::function<void(uint64_t seq)> on_news);

  void on_open(protocol::SendChannel& channel) override;
  void on_close() override;
  void on_room() override;
  void on_status(ByteView status) override;

  /// Whether the book is known to be as new as the receiver's, so that a batch may be numbered.
  [[nodiscard]] bool caught_up() const { return caught_up_ && !context_.displaced; }
  [[nodiscard]] bool forked() const { return fork_.has_value(); }
  [[nodiscard]] std::optional<Fork> fork() const;
  [[nodiscard]] uint64_t durable() const { return durable_; }
  [[nodiscard]] OutboxStats stats() const;

  /// Numbers the batch, and sends it once it is synced.
  void append(Label label, store::PayloadPtr payload);
  /// Gives back the bytes of an entry that lacks them, which may end a fork.
  void supply(uint64_t seq, store::PayloadPtr payload);
  Outcome<void> resolve(const std::set<std::string>& resend);

  /// Records the newest head, if the map has a key for it.
  void take_progress();
  void tick();

 private:
  void ask_head(std::function<void(const HeadAnswer&)> answered);
  void offer(const Progress& progress);
  /// Whether the receiver's head is on this chain, and all that it lacks can be sent.
  [[nodiscard]] bool can_stream() const;
  void compare(const HeadAnswer& head);
  void survey(uint64_t after);
  void reconcile(TheirChain theirs, bool is_whole);
  void adopt(const Reconciliation& reconciliation, const std::set<std::string>& resend);
  void start_stream();
  void tell_position();
  void list_missing();
  void cross_off(uint64_t first, uint64_t last);
  /// A count of zero tells the operator that two copies exist again, so it falls only once its cause is synced.
  void report_missing();
  void commit();
  void send();
  void await_status();

  Context& context_;
  Book& book_;
  NodeId to_;
  std::function<void(uint64_t)> on_news_;
  OutboxStats stats_;

  bool caught_up_ = false;
  /// The uncollected batches that only the receiver holds.
  std::set<uint64_t> missing_;
  std::optional<Fork> fork_;
  uint64_t durable_;
  /// Renewed when batches are renumbered.
  Lifetime numbering_;
  /// Gathers all that one sync made durable.
  Timer send_timer_;

  /// All that lasts only as long as one channel.
  struct Link {
    protocol::SendChannel& channel;
    /// Where the stream begins.
    HeadAnswer head;
    Progress progress;
    uint64_t round = 0;
    std::optional<NameSurvey> survey;
    /// Kept while there is a fork.
    std::optional<TheirChain> theirs;
    std::optional<StreamWriter> writer;
    std::optional<Fetcher> fetcher;
    /// Nothing while a question about collection is open.
    std::optional<Instant> next_poll;
    Duration poll_interval{};
  };
  std::unique_ptr<Link> link_;
};

}  // namespace relaymesh::custody
