#pragma once

#include "protocol/sending/caller.h"
#include "protocol/sending/instant_stripes.h"
#include "protocol/sending/launcher.h"
#include "protocol/sending/linger.h"
#include "protocol/sending/rate_controller.h"
#include "protocol/sending/recovery.h"
#include "protocol/sending/signed_plans.h"
#include "protocol/sending/spillway.h"
#include "protocol/sending/throttle.h"
#include "protocol/sending/wide_stripes.h"
#include "protocol/sending/window.h"

namespace relaymesh::protocol {

/// Carries one handshake's stream: cuts it into generations, paces them on the best plan, and repairs. It resends
/// only what an acknowledgement shows to be missing, so a silent receiver costs polls and not data.
class Transmitter final : public SendChannel {
 public:
  /// `review` brings the session's plans up to date, and is called before anything is sent.
  Transmitter(Outbound& session, Caller& caller, PlanningTurns& turns, StreamSource& source, Task review);

  void on_ack(const wire::Ack& ack);
  /// The state or the plans have changed.
  void wake() { pump_timer_.set_within(0ms); }
  /// A failure has taken the session off a plan, or has ended. What it suffered says nothing of what it will.
  void start_afresh();
  /// The same, and what is missing on that plan goes again.
  void on_plan_lost();
  /// Tells the lease of a generation whose acknowledgement is overdue, however much the mesh lags.
  void note_overdue();
  SignedPlans& plans() { return plans_; }

  [[nodiscard]] bool has_work() const;
  [[nodiscard]] bool has_traffic() const;
  [[nodiscard]] bool has_more_to_send() const { return stream_.unsent_bytes() > 0 || stream_.lost_bytes() > 0; }
  [[nodiscard]] Hold held_by() const { return held_by_; }
  [[nodiscard]] uint64_t in_flight_bytes() const { return stream_.window_bytes(); }
  [[nodiscard]] Instant failing_since() const { return stream_.failing_since(); }
  [[nodiscard]] Duration round_trip() const { return recovery_.round_trip(); }

  [[nodiscard]] std::optional<crypto::PublicKey> receivers_key() const override {
    return caller_.epoch() != nullptr ? std::optional(caller_.epoch()->peer().key) : std::nullopt;
  }
  [[nodiscard]] size_t room() const override;
  void write(Buffer bytes, uint64_t following) override;
  [[nodiscard]] size_t room_in(Lane lane) const override;
  void write_frame(LaneFrame frame, uint64_t following) override;
  void drop_frames(Lane lane) override;
  [[nodiscard]] bool is_instant(std::string_view channel) const override {
    return session_.book->session().is_instant(channel);
  }
  bool before_leaving(const Task& task) override;
  void hurry() override { is_hurried_ = true; }
  void ask(Bytes question, size_t answer_bytes, std::function<void(ByteView answer)> answered) override;
  void fetch(Bytes question, size_t answer_bytes, std::function<void(ByteView answer)> answered) override;
  void await_status(bool waiting) override;
  void abort(std::string_view cause) override { caller_.abort(cause); }
  void reopen(std::string_view cause) override { caller_.reopen(cause); }

 private:
  void note_write(size_t bytes, uint64_t following, bool is_instant = false);
  void pump();
  /// Sends one generation and returns nothing, or says why it must wait.
  std::optional<Hold> send_next();
  /// The same once its slot has come: on the spillway, or if that is null on the session's own plans.
  std::optional<Hold> send_on(Candidate* spill);
  /// The same for small instant batches, which leave by themselves, between the slots of the rest.
  std::optional<Hold> send_instant();
  /// Whether the gateway's window lets one generation go now. If not, the session is woken when it may.
  bool take_turn();
  /// Runs what the source has left for the last moment. False if there is nothing.
  bool let_source_finish();
  Hold wait_until(Instant when, Hold hold);
  /// The symbols of a fill-in, or none if the receiver will not have the rest when that comes.
  [[nodiscard]] uint32_t lacking(const Flight& lost, size_t most_bytes) const;
  [[nodiscard]] bool wants_wide_stripes(const Flight& lost) const;
  [[nodiscard]] size_t most_generation_bytes() const;
  [[nodiscard]] bool may_top_ups_have_ended() const;
  [[nodiscard]] double top_up_share() const;
  [[nodiscard]] Duration longest_linger(size_t generation_bytes, size_t most_bytes) const;
  [[nodiscard]] Instant ripe_at(size_t generation_bytes, size_t most_bytes) const;
  /// These three are for bytes that are sent for the first time.
  Window::Opening opening_on(const Candidate& candidate, bool spills);
  [[nodiscard]] bool is_throttled() const;
  [[nodiscard]] Hold memory_hold(size_t bytes) const;
  /// Sends that much of the stream, or only `fill_in` symbols that complete it. Returns the bytes that it took.
  size_t launch(const std::shared_ptr<LivePlan>& plan, size_t stream_bytes, uint32_t fill_in);
  /// An empty generation, whose landing would end a loan that lost symbols keep up.
  void send_marker();

  [[nodiscard]] Duration lag() const { return session_.services.health.lag_to(session_.peer); }
  [[nodiscard]] bool is_congested() const { return session_.services.health.is_congested_to(session_.peer); }
  void note_transit(Instant sent, Instant expected, Load load);
  /// Takes off the lateness that the one route of an acknowledgement may have caused.
  void allow_for_one_route(const wire::Ack& ack, AckedFlights& arrival);
  void on_landings(const wire::Ack& ack);
  void write_off_failures();
  void weigh_top_ups(uint64_t promised);
  void on_trouble(const wire::Trouble& trouble);
  void lose_if(const std::function<bool(Flight&)>& is_lost);
  void find_losses();
  /// Whether there is more against an overdue flight than slow relays could bring about.
  [[nodiscard]] bool is_shown_lost(const Flight& flight) const;
  [[nodiscard]] bool is_partial(const Flight& flight) const;
  [[nodiscard]] Recovery::Sign sign_of(const Flight& flight) const;
  [[nodiscard]] Instant due(const Flight& flight) const;
  /// What is undecoded, with each generation's frames counted as the bytes that cost the mesh as much.
  [[nodiscard]] uint64_t load_bytes() const;
  /// Called whenever the stream has changed.
  void update();
  /// When to ask what has become of it.
  [[nodiscard]] Instant probe_at(const Flight& flight) const;
  void on_probe_timeout();

  Outbound& session_;
  NodeContext& context_;
  Caller& caller_;
  StreamSource& source_;
  Task review_;
  SendStream stream_;
  SignedPlans plans_;
  RateController rate_;
  Spillway spillway_;
  Recovery recovery_;
  Window window_;
  Throttle throttle_;
  Admission::Seat seat_;
  Launcher launcher_;
  WideStripes wide_stripes_;
  InstantStripes instant_stripes_{session_};
  SharedBudget::Share unsent_;
  SharedBudget::Share unconsumed_;
  Hold held_by_ = Hold::kNone;

  /// As of the newest acknowledgement.
  uint64_t credit_bytes_;
  uint64_t congestion_marks_ = 0;
  uint64_t top_ups_ = 0;
  uint64_t needless_resends_ = 0;
  std::vector<wire::Partial> partials_;
  bool hears_of_landings_ = false;  ///< Not from a receiver of 0.3.3, so there decoding stands for landing.

  Instant plan_lost_;
  Instant acknowledged_;
  Instant arrived_;
  bool arrived_in_time_ = false;  ///< The newest generation that has.

  Linger linger_{context_.self()};
  Task before_leaving_;
  bool is_hurried_ = false;  ///< Until all that is written has left.
  bool is_leaving_ = false;  ///< That task is running, so what is written is no new batch.
  uint32_t fruitless_polls_ = 0;
  bool awaits_status_ = false;
  bool has_lanes_ = false;
  bool source_waits_ = false;  ///< It has been left with no room.
  Timer pump_timer_;
  Timer probe_timer_;
  Timer marker_timer_;
  BackOff marker_gap_{1s, 1min};
};

}  // namespace relaymesh::protocol
