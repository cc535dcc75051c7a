#include "protocol/endpoint.h"

#include "base/overloaded.h"
#include "protocol/blame/route_prober.h"
#include "protocol/blame/test_routes.h"
#include "protocol/key_finder.h"
#include "protocol/receiving/receiver.h"
#include "protocol/sending/checks_ahead.h"
#include "protocol/sending/refiner.h"
#include "protocol/sending/reviewer.h"

namespace relaymesh::protocol {
namespace {

/// Idle sessions take turns, so an idle gateway costs the same however many peers it has.
constexpr Duration kIdleCheckGap = 500ms;
/// One session waits this long for each bank of the map, so a hub's many small peers do not add up either.
constexpr Duration kIdleCheckGapForEachBank = 50ms;
/// Every session of a hub can repeat a message within this.
constexpr Duration kAllRetries = 4s;

using Haste = PlanningTurns::Haste;

class EndpointCore final : public Endpoint, private Site {
 public:
  EndpointCore(Runtime& runtime, wire::Links& links, EndpointOwner& owner, Keyring keyring, EndpointOptions options)
      : exchange_(runtime, links, std::move(keyring), this, options.port),
        context_(exchange_.context),
        started_(links.started().value_or(runtime.wall_time())),
        turns_(runtime),
        start_timer_(runtime, [this] { start_senders(); }),
        attach_timer_(runtime, [this] { attach(); }),
        connect_timer_(runtime, [this] { note_missing_links(); }),
        idle_check_timer_(runtime, [this] { check_an_idle_session(); }),
        health_(runtime, context_.keyring, [this] { on_health_changed_(); }),
        outlook_(context_.keyring, health_, options.replanning),
        detours_(runtime, context_.keyring),
        calls_(context_, links),
        meter_(context_.keyring, health_),
        key_finder_(exchange_, meter_),
        uplinks_(exchange_, outlook_, meter_, std::bind_front(&EndpointCore::on_uplink_silent, this)),
        auditor_(exchange_, health_, meter_, std::bind_front(&EndpointCore::on_failure, this)),
        tester_(exchange_.context, outlook_, auditor_, turns_),
        lookout_(
            exchange_, health_, meter_, tester_, uplinks_,
            {std::bind_front(&EndpointCore::on_repair, this), std::bind_front(&EndpointCore::count_top_ups, this)}),
        services_{exchange_, health_, outlook_, detours_, calls_, meter_, uplinks_, auditor_, owner, options},
        refiner_(runtime, outlook_, senders_),
        reviewer_(services_, lookout_, senders_) {
    on_health_changed_ = [this] {
      reviewer_.on_health_changed();
      if (lookout_.is_on_duty()) tester_.on_health_changed();
    };
    turns_.congestion = [this] { return health_.lag(); };
    services_.on_checked = [this](NodeId peer) { on_checked(peer); };
    if (options.refining && options.recoding) services_.mend = std::bind_front(&Refiner::mend, &refiner_);
    if (options.replanning) services_.on_sent = std::bind_front(&ChecksAhead::on_sent, &checks_ahead_);
    exchange_.claim({options.member});
    match_sessions();
    connect_timer_.set_after(kFirstConnectTime);
  }

  void set_map(network::MapPtr map, network::Credentials credentials) override {
    // The graphs of the old map refer to it until they are dropped.
    const network::MapPtr old = context_.keyring.map();
    exchange_.set_keyring({std::move(map), std::move(credentials)});
    health_.on_new_map();
    outlook_.on_new_map();
    tester_.on_new_map();
    reviewer_.on_new_map();
    key_finder_.on_new_map();
    uplinks_.on_new_map();
    lookout_.on_new_map();
    kept_advice_.clear();
    if (!displaced_) follow_map(old->network);
    connect_timer_.set_after(kFirstConnectTime);
  }

  void set_peers(std::map<NodeId, uint64_t> terms) override {
    RM_CHECK(context_.member != 0);
    if (terms == terms_ || displaced_) return;
    terms_ = std::move(terms);
    exchange_.claim({context_.member, terms_});
    match_sessions();
  }

  Status advise(const planner::Advice& advice) override {
    Sender* sender = find(senders_, advice.to);
    if (advice.from != context_.self() || context_.network().find_session(advice.from, advice.to) == nullptr)
      return fail("it is for a session that this gateway does not send");
    if (sender != nullptr) RM_TRY(sender->advise(advice));
    if (context_.member != 0 || sender == nullptr) kept_advice_[advice.to] = advice;
    return {};
  }

  void start_now(NodeId to) override {
    if (unstarted_.contains(to)) turns_.run([&] { start_sender(to); });
    if (Sender* sender = find(senders_, to)) sender->caller().skip_turn();
  }

  void probe(const std::vector<wire::Route>& routes, const std::function<void(ProbedRoutes)>& done) override {
    prober_.probe(
        routes, [this](NodeId peer) { return !displaced_ && serves(context_.self(), peer); }, done);
  }

  [[nodiscard]] std::optional<Instant> calling_since() const override { return calling_since_; }

  Intake intake(NodeId to) override {
    if (Sender* sender = find(senders_, to)) return sender->intake();
    return state_without_sender(to) == SessionState::kInfeasible ? Intake::kRefusing : Intake::kOpen;
  }

  [[nodiscard]] SessionState state(NodeId to) const override {
    const Sender* sender = find(senders_, to);
    return sender != nullptr ? sender->state() : state_without_sender(to);
  }
  [[nodiscard]] SessionReport session(NodeId to) const override {
    const Sender* sender = find(senders_, to);
    return sender != nullptr ? sender->report()
                             : SessionReport{.to = to, .state = state_without_sender(to), .held_by = Hold::kPeer};
  }
  [[nodiscard]] std::vector<SessionReport> sessions() const override { return sessions_active_since(Instant::min()); }
  [[nodiscard]] std::vector<SessionReport> sessions_active_since(Instant since) const override {
    std::vector<SessionReport> reports;
    for (const auto& [peer, sender] : senders_) {
      if (sender->is_active_since(since)) reports.push_back(sender->report());
    }
    for (const NodeId peer : unstarted_) reports.push_back(session(peer));
    return reports;
  }
  [[nodiscard]] std::vector<InboundReport> inbound() const override {
    std::vector<InboundReport> reports;
    for (const auto& [peer, receiver] : receivers_)
      reports.emplace_back(receiver->report()).peer_heard = exchange_.courier.last_heard(peer);
    return reports;
  }
  [[nodiscard]] HealthReport health() const override { return health_.report(); }
  [[nodiscard]] NodeCounters counters() const override { return exchange_.counters(); }
  void observe(SymbolsObserver observer) override { context_.observer = std::move(observer); }
  std::vector<LinkUsage> take_usage() override { return meter_.take_usage(); }

  void on_link_up(NodeId neighbour) override {
    exchange_.on_link_up(neighbour);
    has_had_a_link_ = true;
    note_calling();
    tester_.hurry({context_.self(), neighbour});
    for (const auto& [peer, sender] : senders_) sender->caller().hurry();
    for (const auto& [peer, receiver] : receivers_) receiver->on_link_up();
    uplinks_.on_heard(neighbour);
    on_uplinks_changed();
  }

  void on_link_down(NodeId neighbour, wire::LinkLoss loss) override {
    exchange_.on_link_down(neighbour, loss);
    note_missing_link(neighbour);
    on_uplinks_changed();
    if (loss == wire::LinkLoss::kSuperseded) step_down();
  }

  void on_link_silent(NodeId neighbour, bool silent) override { exchange_.on_link_silent(neighbour, silent); }

  void on_frame(NodeId neighbour, Buffer frame) override {
    if (attach_timer_.armed()) attach();
    uplinks_.on_heard(neighbour);
    if (!displaced_) exchange_.on_frame(neighbour, std::move(frame));
  }
  void on_writable(NodeId neighbour) override { exchange_.on_writable(neighbour); }

 private:
  template <typename T>
  static T* find(const std::map<NodeId, std::unique_ptr<T>>& sessions, NodeId peer) {
    const auto found = sessions.find(peer);
    return found == sessions.end() ? nullptr : found->second.get();
  }

  [[nodiscard]] bool serves(NodeId from, NodeId to) const {
    const NodeId peer = from == context_.self() ? to : from;
    return context_.network().find_session(from, to) != nullptr && context_.is_own(peer) &&
           (context_.member == 0 || terms_.contains(peer));
  }

  [[nodiscard]] SessionState state_without_sender(NodeId to) const {
    const auto earlier = to_start_again_.find(to);
    const bool refused = earlier != to_start_again_.end() && earlier->second.refuses(health_, context_.now());
    return unstarted_.contains(to) && !refused ? SessionState::kDegraded : SessionState::kInfeasible;
  }

  void follow_map(const network::Network& before) {
    end_sessions([&](NodeId from, NodeId to) { return !serves(from, to); });
    std::vector<NodeId> peers;
    for (const auto& [peer, sender] : senders_) peers.push_back(peer);
    std::stable_partition(peers.begin(), peers.end(), [this](NodeId peer) { return senders_.at(peer)->is_busy(); });
    unattached_.insert(unattached_.end(), peers.begin(), peers.end());
    // Reading such a map has been a turn's work already.
    const bool is_large = peers.size() * 2 * context_.network().nodes().size() > PlanningTurns::kMostSteps / 2;
    for (const NodeId peer : peers) {
      const network::Session& session = *context_.network().find_session(context_.self(), peer);
      if (!is_large && turns_.is_free(Haste::kIdle)) {
        turns_.run([&] { senders_.at(peer)->on_new_map(session); });
      } else if (!senders_.at(peer)->carry_over(session, before)) {
        to_start_again_[peer] = senders_.at(peer)->standing();
      }
    }
    if (is_large) turns_.rest();
    end_sessions([&](NodeId, NodeId to) { return to_start_again_.contains(to); });
    for (const auto& [peer, receiver] : receivers_) receiver->on_new_map();
    match_sessions();
  }

  /// Ends the sessions that are not this gateway's, and starts those that are.
  void match_sessions() {
    end_sessions([&](NodeId from, NodeId to) { return !serves(from, to); });
    if (context_.member != 0)
      std::erase_if(services_.incarnations, [&](auto& entry) { return !terms_.contains(entry.first); });
    std::erase_if(to_start_again_, [&](auto& entry) { return !serves(context_.self(), entry.first); });
    double declared_mbps = 0;
    size_t inbound = 0;
    std::vector<NodeId> instant_peers;
    unstarted_.clear();
    for (const network::Session& session : context_.network().sessions()) {
      const bool sends = session.from == context_.self();
      if ((!sends && session.to != context_.self()) || !serves(session.from, session.to)) continue;
      const NodeId peer = sends ? session.to : session.from;
      services_.incarnations.try_emplace(peer, draw_incarnation());
      inbound += sends ? 0 : 1;
      declared_mbps += sends ? session.mbps : 0;
      if (sends && !senders_.contains(peer)) unstarted_.insert(peer);
      if (sends && !session.instant.empty()) instant_peers.push_back(peer);
    }
    checks_ahead_.set_instant_peers(std::move(instant_peers));
    services_.budgets->credit.change_senders(std::exchange(inbound_, inbound), inbound);
    const size_t outbound = senders_.size() + unstarted_.size();
    auditor_.set_sessions(outbound);
    services_.retries.raise_to(static_cast<double>(outbound) / to_seconds(kAllRetries));
    least_idle_time_ = kIdleCheckGapForEachBank *
                       std::ranges::count(context_.network().nodes(), network::NodeKind::kSite, &network::Node::kind);
    services_.admission.set_declared_mbps(declared_mbps, outbound);
    start_senders();
    attach_timer_.set_after(0ms);
    idle_check_timer_.set_within(kIdleCheckGap * (1 + context_.worker()));
  }

  wire::Incarnation draw_incarnation() {
    Random& random = context_.runtime.random();
    return context_.member == 0 ? wire::draw_incarnation(started_, random) : wire::draw_member_incarnation(random);
  }

  /// The busiest first.
  void start_senders() {
    const auto rate = [this](NodeId peer) { return context_.network().find_session(context_.self(), peer)->mbps; };
    while (!unstarted_.empty() && !start_timer_.armed())
      turns_.run_or_wait(start_timer_, Haste::kIdle, [&] { start_sender(std::ranges::max(unstarted_, {}, rate)); });
    note_calling();
  }

  void note_calling() {
    if (!calling_since_ && has_had_a_link_ && unstarted_.empty()) calling_since_ = context_.now();
  }

  void start_sender(NodeId peer) {
    unstarted_.erase(peer);
    const network::Session& session = *context_.network().find_session(context_.self(), peer);
    const auto earlier = to_start_again_.extract(peer);
    senders_[peer] = std::make_unique<Sender>(services_, turns_, session, earlier ? earlier.mapped() : CutAssessment{});
    Sender& sender = *senders_[peer];
    // If it no longer passes, it changes nothing.
    if (kept_advice_.contains(peer)) std::ignore = sender.advise(kept_advice_.at(peer));
    if (context_.member == 0) kept_advice_.erase(peer);
    if (earlier) sender.caller().poll();
    unattached_.push_back(peer);
    attach_timer_.set_within(0ms);
  }

  void end_sessions(const std::function<bool(NodeId from, NodeId to)>& ends) {
    std::erase_if(senders_, [&](const auto& entry) {
      if (!ends(context_.self(), entry.first)) return false;
      entry.second->caller().restart();
      return true;
    });
    std::erase_if(receivers_, [&](const auto& entry) {
      if (!ends(entry.first, context_.self())) return false;
      entry.second->close();
      return true;
    });
  }

  /// Joins new sessions to the layer above, which may not be called while it is still creating this.
  void attach() {
    attach_timer_.cancel();
    const std::vector<NodeId> peers = std::exchange(unattached_, {});
    for (const NodeId peer : peers) {
      if (Sender* sender = find(senders_, peer)) sender->attach();
    }
    for (const network::Session& session : context_.network().sessions()) {
      if (session.to != context_.self() || receivers_.contains(session.from) || !serves(session.from, session.to) ||
          displaced_)
        continue;
      receivers_[session.from] = std::make_unique<Receiver>(
          exchange_, detours_, calls_, turns_, uplinks_, services_.budgets->credit, session.from,
          services_.incarnations.at(session.from), services_.owner.sink_for(session.from));
    }
    reviewer_.review(peers);
  }

  void on_failure(LinkEnds link, NodeId peer) {
    lookout_.on_failure(link, peer);
    key_finder_.doubt(link.to);
    if (Sender* sender = find(senders_, peer); sender != nullptr && health_.is_new_outage(link)) sender->survey();
  }

  void note_missing_link(NodeId neighbour, LinkFault fault = LinkFault::kDown) {
    const LinkEnds link{context_.self(), neighbour};
    const std::optional<NodeId> peer = peer_that_may_test(context_.network(), context_.self(), link);
    // The sessions that need it may be other workers'.
    const bool is_needed = context_.port == nullptr ? !senders_.empty() : lookout_.is_on_duty() && !displaced_;
    if (is_needed && peer && health_.fail(link, fault, context_.now())) tester_.on_failure(link, *peer);
  }

  void on_repair() {
    for (const auto& [peer, sender] : senders_) {
      if (sender->caller().presence() != Caller::Presence::kHeard) sender->caller().hurry();
    }
  }

  void on_uplink_silent(NodeId relay, bool is_silent) {
    if (lookout_.is_on_duty()) lookout_.on_uplink_silent(relay, is_silent);
    is_silent ? note_missing_link(relay, LinkFault::kSilent) : tester_.hurry({context_.self(), relay});
    on_uplinks_changed();
  }

  void on_uplinks_changed() {
    for (const auto& [peer, receiver] : receivers_) receiver->on_uplinks_changed();
  }

  void note_missing_links() {
    for (NodeId neighbour : context_.network().neighbours(context_.self())) {
      if (context_.queues.connection(neighbour) == 0) note_missing_link(neighbour);
    }
  }

  void check_an_idle_session() {
    const Instant soonest = context_.now() + kIdleCheckGap * context_.workers();
    Instant next = context_.now() + least_idle_time_;
    for (size_t tries = 0; tries < senders_.size(); ++tries) {
      const auto after = senders_.upper_bound(checked_);
      const auto& [peer, sender] = after != senders_.end() ? *after : *senders_.begin();
      checked_ = peer;
      const Instant due = sender->idle_since() + least_idle_time_;
      next = std::min(next, due);
      bool has_checked = false;
      if (due <= context_.now() && turns_.is_free(Haste::kIdle))
        turns_.run([&, &sender = sender] { has_checked = sender->check_while_idle(); });
      if (has_checked) break;
    }
    if (!senders_.empty() || !unstarted_.empty()) idle_check_timer_.set(std::max(soonest, next));
  }

  /// One proof is enough, since only the newer of two processes signs one.
  void step_down() {
    if (displaced_) return;
    displaced_ = true;
    unstarted_.clear();
    end_sessions([](NodeId, NodeId) { return true; });
    services_.owner.on_displaced();
  }

  void on_displaced_by(NodeId peer, const wire::Displaced& displaced) {
    const auto own = services_.incarnations.find(peer);
    if (own == services_.incarnations.end() || displaced.retired != own->second ||
        !is_proven(context_.keyring, displaced))
      return;
    // Another member has served the peer meanwhile. The group decides between them, by their terms.
    if (context_.member != 0) {
      end_sessions([&](NodeId from, NodeId to) { return from == peer || to == peer; });
      services_.incarnations.erase(own);
      return match_sessions();
    }
    step_down();
  }

  void on_news(const News& news) override {
    using enum News::Kind;
    if (news.kind == kDraining || news.kind == kServing)
      return health_.on_draining(news.reporter, news.kind == kDraining);
    health_.on_report(news.reporter, news.neighbour, news.kind == kDown);
    if (news.kind == kDown) return;
    tester_.hurry({news.reporter, news.neighbour});
    tester_.hurry({news.neighbour, news.reporter});
  }

  void on_message(const wire::Envelope& envelope) override {
    const auto message = wire::parse_message(envelope.body);
    if (!message) return context_.tally.drop(Drop::kMalformed);
    const NodeId peer = envelope.route.front();
    const wire::Route back(envelope.route.rbegin(), envelope.route.rend());
    const auto to_sender = [&](auto handler, const auto& said) {
      Sender* sender = find(senders_, peer);
      if (sender == nullptr) return context_.tally.drop(Drop::kUnasked);
      sender->caller().account_for(envelope);
      std::invoke(handler, sender->caller(), said, back);
    };
    const auto to_receiver = [&](auto handler, const auto& said) {
      Receiver* receiver = find(receivers_, peer);
      if (receiver == nullptr) return context_.tally.drop(Drop::kUnasked);
      std::invoke(handler, receiver, said, back);
    };
    std::visit(Overloaded{
                   [](const wire::Unknown&) {},
                   [&](const wire::Confirm& confirm) { to_receiver(&Receiver::on_confirm, confirm); },
                   [&](const wire::Hello& hello) { to_receiver(&Receiver::on_hello, hello); },
                   [&](const wire::Welcome& welcome) { to_sender(&Caller::on_welcome, welcome); },
                   [&](const wire::Wake& wake) { to_sender(&Caller::on_wake, wake); },
                   [&](const wire::Displaced& displaced) { on_displaced_by(peer, displaced); },
                   [&](const wire::Sealed& sealed) {
                     sealed.from_receiver ? to_sender(&Caller::on_sealed, sealed)
                                          : to_receiver(&Receiver::on_sealed, sealed);
                   },
               },
               *message);
  }

  void on_top_ups(NodeId relay, const wire::TopUps& sent) override { lookout_.on_top_ups(relay, sent); }
  void count_top_ups(NodeId relay, const wire::TopUps& sent) {
    // Every member of a bank is told.
    if (senders_.contains(sent.peer)) meter_.count_top_ups(relay, sent);
  }
  void on_news_traffic(const wire::Envelope& envelope) override { meter_.count_envelope(context_.self(), envelope); }

  void on_decodable(const PlanFacts& plan, const wire::GenerationHeader& generation,
                    std::vector<coding::Symbols> symbols) override {
    uplinks_.on_traffic();
    if (Receiver* receiver = find(receivers_, plan.flow.from))
      receiver->on_decodable(plan, generation, std::move(symbols));
  }
  void on_partial(const PlanFacts& plan, uint64_t generation, const std::vector<coding::Symbols>& symbols) override {
    if (Receiver* receiver = find(receivers_, plan.flow.from)) receiver->on_partial(plan, generation, symbols);
  }
  void on_trouble(const PlanFacts& plan, uint64_t generation, bool undecodable) override {
    if (Receiver* receiver = find(receivers_, plan.flow.from)) receiver->on_trouble(plan, generation, undecodable);
  }
  void on_congestion(const PlanFacts& plan) override {
    if (Receiver* receiver = find(receivers_, plan.flow.from)) receiver->on_congestion(plan);
  }
  void on_landed(const PlanFacts& plan, const wire::GenerationHeader& generation, bool is_whole) override {
    if (Receiver* receiver = find(receivers_, plan.flow.from)) receiver->on_landed(plan, generation, is_whole);
  }
  void on_top_up(const PlanFacts& plan) override {
    if (Receiver* receiver = find(receivers_, plan.flow.from)) receiver->on_top_up(plan);
  }

  Exchange exchange_;
  NodeContext& context_;
  WallTime started_;
  Task on_health_changed_ = [] {};  ///< Health calls it before there is a reviewer.

  PlanningTurns turns_;
  Timer start_timer_;
  Timer attach_timer_;
  Timer connect_timer_;
  Timer idle_check_timer_;
  Duration least_idle_time_{};
  NodeId checked_{};
  SharedHealth health_;
  Outlook outlook_;
  Detours detours_;
  CallingTurns calls_;
  Meter meter_;
  KeyFinder key_finder_;
  Uplinks uplinks_;
  Auditor auditor_;
  Tester tester_;
  RouteProber prober_{context_, auditor_};
  Lookout lookout_;
  Services services_;
  Senders senders_;
  ChecksAhead checks_ahead_{context_.runtime, senders_};
  /// Peers whose senders wait for their turn to plan.
  std::set<NodeId> unstarted_;
  /// Those of them whose plans a new map has broken, and where each stood.
  std::map<NodeId, CutAssessment> to_start_again_;
  /// Peers whose senders are new, or have a new map.
  std::vector<NodeId> unattached_;
  /// As the credit pool was last told.
  size_t inbound_ = 0;
  std::map<NodeId, std::unique_ptr<Receiver>> receivers_;
  Refiner refiner_;
  Reviewer reviewer_;
  std::map<NodeId, uint64_t> terms_;
  std::map<NodeId, planner::Advice> kept_advice_;
  bool has_had_a_link_ = false;
  std::optional<Instant> calling_since_;
  bool displaced_ = false;
};

}  // namespace

std::unique_ptr<Endpoint> Endpoint::create(Runtime& runtime, wire::Links& links, EndpointOwner& owner,
                                           network::MapPtr map, network::Credentials credentials,
                                           EndpointOptions options) {
  return std::make_unique<EndpointCore>(runtime, links, owner, Keyring(std::move(map), std::move(credentials)),
                                        options);
}

}  // namespace relaymesh::protocol
