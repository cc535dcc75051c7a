#pragma once

#include "protocol/sending/transmitter.h"

namespace relaymesh::protocol {

/// The sending end of one session. It keeps the plans, routes and state current, and runs a transmitter for each
/// handshake.
class Sender final : private Caller::Listener {
 public:
  Sender(Services& services, const network::Session& session);

  /// Finds its source. This comes before any message is handled.
  void attach();
  Caller& caller() { return caller_; }
  [[nodiscard]] const PlanBook& book() const { return *session_.book; }

  void on_new_map(const network::Session& session);
  Status advise(const planner::Advice& advice);
  void take_refined(const planner::Advice& refined);
  /// Brings the plans and the state up to date with the mesh's health, which last changed at `learned`.
  void review(Instant learned);
  /// Tests that z+1 disjoint routes still answer, since an idle session has no traffic to show a failure. Returns
  /// false if there is no need.
  bool check_while_idle();

  /// Whether it has sent lately, so that a failure is its concern at once.
  [[nodiscard]] bool is_busy() const;
  [[nodiscard]] uint64_t stream_bytes() const { return session_.totals.stream_bytes; }
  [[nodiscard]] SessionState state() const;
  [[nodiscard]] SessionReport report() const;

 private:
  void on_connected() override;
  void on_disconnected() override;
  void on_ack(const wire::Ack& ack) override;
  void on_status(ByteView status) override { source_->on_status(status); }
  void on_presence() override { announce_state(); }
  [[nodiscard]] bool has_work() const override { return transmitter_ && transmitter_->has_work(); }

  void review_plans(Instant learned);
  void review_routes();
  void trace_routes();
  void seek_word();
  void announce_state();

  Outbound session_;
  Context& context_;
  StreamSource* source_ = nullptr;
  Caller caller_;
  std::optional<Transmitter> transmitter_;
  SessionState announced_ = SessionState::kProtected;
  Instant checked_;
  Timer word_timer_;
};

}  // namespace relaymesh::protocol
