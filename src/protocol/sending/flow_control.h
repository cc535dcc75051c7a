#pragma once

#include "protocol/sending/outbound.h"
#include "protocol/sending/pacer.h"
#include "protocol/sending/send_stream.h"

namespace relaymesh::protocol {

/// How much of one stream may be read ahead and on its way: what the plan, the mesh's processors, and the memory of
/// both gateways can bear.
class FlowControl {
 public:
  /// `on_turn` is as for a seat in the gateway's admission.
  FlowControl(Outbound& session, const SendStream& stream, const Pacer& pacer, Task on_turn);

  /// How many more bytes the source may write.
  [[nodiscard]] size_t room() const;
  [[nodiscard]] size_t most_generation_bytes() const;
  /// For bytes that are sent for the first time.
  [[nodiscard]] bool window_has_room(const LivePlan& plan, size_t bytes) const;
  [[nodiscard]] bool uplinks_are_backed_up(const LivePlan& plan) const;
  [[nodiscard]] bool is_delayed() const { return window_.has_limit(); }
  /// Nothing goes before this, not even a resend. It is asked again then.
  [[nodiscard]] Instant held_until() const;
  Admission::Seat& seat() { return seat_; }

  void on_ack(const wire::Ack& ack);
  void on_landing(const Landing& landing);
  /// A flight is overdue. Until something arrives, the session does not keep the others out.
  void on_stall() { is_stalled_ = true; }
  /// Called whenever the stream has changed.
  void update();

 private:
  /// An answer is well behind its time. The window cannot narrow until it comes, so nothing new goes meanwhile.
  [[nodiscard]] bool is_blind() const;

  Outbound& session_;
  const SendStream& stream_;
  const Pacer& pacer_;
  SharedBudget::Share unsent_;
  SharedBudget::Share unconsumed_;
  DelayWindow window_;
  Admission::Seat seat_;
  uint64_t load_bytes_ = 0;
  uint64_t credit_bytes_ = wire::kMaxWindowBytes;
  Instant newest_landed_;  ///< When it was first sent.
  Instant peer_cut_off_until_;
  Instant paused_since_;
  Instant paused_until_;
  bool is_stalled_ = false;
};

}  // namespace relaymesh::protocol
