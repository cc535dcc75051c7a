#pragma once

#include "protocol/sending/relapses.h"
#include "protocol/sending/route_check.h"
#include "protocol/sending/transmitter.h"

namespace relaymesh::protocol {

/// The sending end of one session. It keeps the plans, routes and state current, and runs a transmitter for each
/// handshake.
class Sender final : private Caller::Listener {
 public:
  /// `standing` is that of the sender that it follows, if any.
  Sender(Services& services, PlanningTurns& turns, const network::Session& session, CutAssessment standing);
  ~Sender() override { session_.services.concerns.set_crossed(session_.peer, {}); }

  /// Finds its source. This comes before any message is handled.
  void attach();
  Caller& caller() { return caller_; }
  [[nodiscard]] const PlanBook& book() const { return *session_.book; }

  void on_new_map(const network::Session& session);
  /// In place of that, and with no search: goes on with the plans and routes that it has, and plans afresh at its next
  /// turn. False if the new map does not allow those, and the sender is then of no more use.
  bool carry_over(const network::Session& session, const network::Network& before);
  Status advise(const planner::Advice& advice);
  void take_refined(const planner::Advice& refined);
  /// Brings the plans and the state up to date with the mesh's health, which last changed at `learned`. That may have
  /// to wait for its turn.
  void review(Instant learned);
  [[nodiscard]] bool awaits_its_turn() const { return review_timer_.armed() || session_.plans_due; }
  /// Whether only a new failure on its own routes can change its standing.
  [[nodiscard]] bool is_settled() const { return !book().falls_short() && !awaits_its_turn(); }
  /// Tests that z+1 disjoint routes still answer, since an idle session has no traffic to show a failure. Returns
  /// false if there is no need.
  bool check_while_idle();
  /// The last such check, or batch.
  [[nodiscard]] Instant idle_since() const { return std::max(checked_, session_.written); }
  /// The same for a far session, if a batch that came within `soon` would have to wait for it.
  bool check_ahead(Duration soon);
  /// As if a batch were always about to come.
  void keep_lease() {
    if (transmitter_ && !spools() && !refuses()) renew_lease();
  }
  /// Tests the routes that a busy session could turn to. Relays often go out together, and its traffic would find them
  /// only one at a time.
  void survey();

  /// See `Endpoint::intake`.
  Intake intake();

  /// Whether it has sent lately or is about to, so that a failure is its concern at once.
  [[nodiscard]] bool is_busy() const;
  /// The least gap between its questions to a peer that may only be behind. Zero unless it is idle, and nothing but
  /// that peer's slowness need be wrong.
  [[nodiscard]] Duration leisure() const override;
  [[nodiscard]] const CutAssessment& standing() const { return session_.standing; }
  [[nodiscard]] SessionState state() const;
  [[nodiscard]] SessionReport report() const;
  /// See `Endpoint::sessions_active_since`.
  [[nodiscard]] bool is_active_since(Instant since) const { return reviewed_ >= since || has_work() || !is_settled(); }

 private:
  enum class Stage : uint8_t { kPlans, kStanding, kRoutes };

  void on_answered_by_enough_routes(Instant sent) override;
  void on_connected() override;
  void on_disconnected() override;
  void on_ack(const wire::Ack& ack) override;
  void on_status(ByteView status) override { source_->on_status(status); }
  void on_presence() override;
  [[nodiscard]] bool has_work() const override { return transmitter_ && transmitter_->has_work(); }

  [[nodiscard]] PlanningTurns::Haste haste() const {
    return is_busy() ? PlanningTurns::Haste::kBusy : PlanningTurns::Haste::kIdle;
  }
  [[nodiscard]] bool has_more_to_send() const { return transmitter_ && transmitter_->has_more_to_send(); }
  [[nodiscard]] Hold held_by() const;
  /// As `state`, but also `kProtected` between relapses.
  [[nodiscard]] SessionState momentary_state() const;
  [[nodiscard]] bool refuses() const;
  /// Relays that have the newest map refuse its plans.
  [[nodiscard]] bool has_lapsed() const {
    return context_.keyring.map()->entries.has_lapsed(context_.self(), session_.peer);
  }
  /// The peer is unheard, tests on the way to it fail, and no relay says that it has gone.
  [[nodiscard]] bool is_out_of_reach() const;
  [[nodiscard]] bool is_checking_routes() const;
  /// One relay says that the peer has gone, but it was heard across the same broken cut a moment ago.
  [[nodiscard]] bool may_still_be_cut_off() const;
  /// Nothing is heard of the peer, and no broken cut is known to explain that. Its batches are kept, and not sent.
  [[nodiscard]] bool spools() const;
  [[nodiscard]] bool has_lease() const;
  void renew_lease();
  [[nodiscard]] bool may_send();
  void heed_warning(bool& known, bool is_on);
  void set_standing(CutAssessment standing);
  void describe_cut(SessionReport& report) const;
  void find_lost_relays();
  void leave_old_map();
  void plan_afresh(const network::Session& session);
  void review_now();
  void review_stage();
  void review_plans(Instant learned, const PlanBook::Delegate& delegate = {});
  void review_plans_apart();
  void on_repair(Instant learned, Repair repair);
  void end_search();
  void review_routes();
  bool choose_routes();
  void review_standing();
  void review_for_check();
  void on_survey_timer();
  void poll_peer();
  void note_concerns();
  void announce_state();

  Outbound session_;
  NodeContext& context_;
  PlanningTurns& turns_;
  StreamSource* source_ = nullptr;
  Caller caller_;
  std::optional<Transmitter> transmitter_;
  RouteCheck route_check_;
  Relapses relapses_;
  SessionState momentary_ = SessionState::kProtected;
  SessionState announced_ = SessionState::kProtected;
  uint64_t assessed_version_ = 0;
  Instant assessment_rests_until_;
  Instant reviewed_;
  Instant checked_;
  Instant surveyed_;
  Instant heard_in_doubt_ = Instant::min();  ///< The last moment of a doubt in which the peer was heard.
  /// Since when new batches have kept finding no lease.
  std::optional<Instant> lease_missed_since_;
  /// The ends of the links that must be restored, to which there is no other way.
  std::set<NodeId> lost_relays_;
  /// Each bank's word that too many of its own relays are out. It is sooner than any test's, and calls for a new round.
  bool is_cut_off_ = false;
  bool peer_is_cut_off_ = false;
  bool is_carried_over_ = false;
  Stage stage_ = Stage::kPlans;  ///< Where the next review starts.
  Instant learned_;              ///< For the review that is due.
  Timer unasked_timer_;
  Timer review_timer_;
  Timer peer_poll_timer_;
  Timer survey_timer_;
  Timer state_timer_;
  Lifetime searching_;
};

using Senders = std::map<NodeId, std::unique_ptr<Sender>>;

}  // namespace relaymesh::protocol
