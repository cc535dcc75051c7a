#pragma once

#include "protocol/sending/caller.h"
#include "protocol/sending/flow_control.h"
#include "protocol/sending/inquest.h"

namespace relaymesh::protocol {

/// Carries one handshake's stream: cuts it into generations, paces them on the best plan, and repairs. It resends
/// only what an acknowledgement shows to be missing, so a silent receiver costs polls and not data.
class Transmitter final : public SendChannel {
 public:
  /// `review` brings the session's plans up to date, and is called before anything is sent.
  Transmitter(Outbound& session, Caller& caller, StreamSource& source, Task review);
  ~Transmitter() override;

  void on_ack(const wire::Ack& ack);
  /// The state or the plans have changed.
  void wake() { pump_timer_.set_within(0ms); }
  void on_new_map() { inquest_.forget_plans(); }
  /// Signs the plan now, if it is not yet.
  std::shared_ptr<LivePlan> live_plan(Candidate& candidate);

  [[nodiscard]] bool has_work() const;
  [[nodiscard]] uint64_t in_flight_bytes() const { return stream_.window_bytes(); }
  [[nodiscard]] Duration round_trip() const { return pacer_.round_trip(); }

  [[nodiscard]] size_t room() const override;
  void write(Buffer bytes, uint64_t following) override;
  void ask(Bytes question, std::function<void(ByteView answer)> answered) override;
  void await_status(bool waiting) override;

 private:
  void pump();
  /// Returns false if the next generation must wait.
  bool send_next();
  [[nodiscard]] Instant ripe_at(size_t generation_bytes, size_t most_bytes) const;
  [[nodiscard]] bool avoids_mixers() const;
  [[nodiscard]] uint8_t patience_on(const LivePlan& plan) const;
  void launch(const std::shared_ptr<LivePlan>& plan, size_t bytes);
  uint64_t transmit(const std::shared_ptr<LivePlan>& plan, uint64_t offset, const Rope& bytes, Meter::Use use);

  void on_landing(const Landing& landing);
  void on_congestion();
  void note_setback();
  /// Once the session has left the plan for a failure, what that plan suffered says nothing of the next.
  void undo_explained_setback();
  void on_trouble(const wire::Trouble& trouble);
  [[nodiscard]] Instant due_time(const Flight& flight) const;
  void lose_if(const std::function<bool(const Flight&)>& is_lost);
  void watch();
  void on_quiet();

  Outbound& session_;
  Context& context_;
  Caller& caller_;
  StreamSource& source_;
  Task review_;
  SendStream stream_;
  Pacer pacer_;
  FlowControl flow_;
  Inquest inquest_;
  Duration write_gap_ = 1s;  ///< Smoothed, between batches.
  size_t coding_bytes_ = 0;
  uint64_t congestion_marks_ = 0;
  uint64_t top_ups_ = 0;
  /// The plan that the last mark, promise or loss was about, as far as can be told, and until when that matters.
  std::optional<std::pair<wire::PlanId, Instant>> setback_;
  uint32_t quiet_polls_ = 0;
  bool awaits_status_ = false;
  bool awaits_turn_ = false;
  mutable bool source_waits_ = false;  ///< It was told that there is no room.
  Timer pump_timer_;
  Timer quiet_timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::protocol
