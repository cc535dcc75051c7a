#pragma once

#include "protocol/sending/caller.h"
#include "protocol/sending/pacer.h"
#include "protocol/sending/plan_book.h"
#include "protocol/sending/send_stream.h"

namespace relaymesh::protocol {

/// The sending end of one session: cuts the stream into generations, sends them on the best plan, and repairs.
class Sender final : public SendChannel, private Caller::Listener {
 public:
  Sender(Services& services, const network::Session& session);

  /// Finds its source. This comes before any message is handled.
  void attach();
  Caller& caller() { return caller_; }
  [[nodiscard]] const PlanBook& book() const { return *book_; }

  void on_new_map(const network::Session& session);
  Status advise(const planner::Advice& advice);
  void take_refined(const planner::Advice& refined);
  /// Brings the plans and the state up to date with the mesh's health, which last changed at `learned`.
  void review(Instant learned);

  /// Whether it has sent lately, so that a failure is its concern at once.
  [[nodiscard]] bool is_busy() const;
  [[nodiscard]] uint64_t stream_bytes() const { return totals_.stream_bytes; }
  [[nodiscard]] SessionState state() const;
  [[nodiscard]] SessionReport report() const;

  [[nodiscard]] size_t room() const override;
  void write(Buffer bytes, uint64_t following) override;
  void ask(Bytes question, std::function<void(ByteView answer)> answered) override;
  void await_status(bool waiting) override;

 private:
  void on_connected() override;
  void on_disconnected() override;
  void on_ack(const wire::Ack& ack) override;
  void on_status(ByteView status) override { source_->on_status(status); }
  void on_presence() override { announce_state(); }
  [[nodiscard]] bool has_work() const override;

  void pump();
  /// Returns false if the next generation must wait.
  bool send_next();
  [[nodiscard]] Instant ripe_at(size_t generation_bytes, size_t most_bytes) const;
  [[nodiscard]] bool window_has_room(const LivePlan& plan, size_t bytes) const;
  [[nodiscard]] bool stands_by() const;
  std::shared_ptr<LivePlan> live_plan(Candidate& candidate);
  void launch(const std::shared_ptr<LivePlan>& plan, size_t bytes);
  uint64_t transmit(const std::shared_ptr<LivePlan>& plan, uint64_t offset, const Rope& bytes, Meter::Use use);

  void on_trouble(const wire::Trouble& trouble);
  void on_loss();
  void audit(wire::PlanId plan, uint64_t generation);
  void on_verdict(const std::weak_ptr<LivePlan>& plan, LinkEnds link, const Verdict& verdict);
  void raise_alert();
  [[nodiscard]] uint8_t patience() const;
  void raise_patience(uint8_t most);
  void watch();
  void on_quiet();
  void announce_state();

  Services& services_;
  Context& context_;
  NodeId peer_;
  StreamSource* source_ = nullptr;
  std::optional<PlanBook> book_;
  ControlRoutes routes_;
  Caller caller_;
  Pacer pacer_;
  SessionState announced_ = SessionState::kProtected;
  SessionReport totals_;

  // These last as long as one handshake.
  SendStream stream_;
  Lifetime lifetime_;
  /// Plans that were used lately, whether or not they still are.
  std::map<wire::PlanId, std::shared_ptr<LivePlan>> recent_plans_;
  uint64_t congestion_marks_ = 0;
  bool awaits_status_ = false;

  Instant written_;
  Duration write_gap_ = 1s;  ///< Smoothed, between batches.
  uint8_t patience_ = 0;
  Instant patience_raised_;
  Instant next_audit_;
  Duration audit_gap_{};
  Instant alert_until_;
  Duration alert_time_{};
  uint32_t quiet_polls_ = 0;
  Timer pump_timer_;
  Timer quiet_timer_;
};

}  // namespace relaymesh::protocol
