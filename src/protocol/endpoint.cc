#include "protocol/endpoint.h"

#include "base/overloaded.h"
#include "protocol/blame/prober.h"
#include "protocol/pulse.h"
#include "protocol/receiving/receiver.h"
#include "protocol/sending/refiner.h"

namespace relaymesh::protocol {
namespace {

/// An idle session's state may lag this far. Its plans never do, since it reviews them before it sends.
constexpr Duration kIdleReviewDelay = 150ms;

/// Idle sessions take turns, so an idle gateway costs the same however many peers it has.
constexpr Duration kIdleCheckGap = 500ms;
/// A link that has not come up by then is down.
constexpr Duration kFirstConnectTime = 1s;

class EndpointCore final : public Endpoint, private Site {
 public:
  EndpointCore(Runtime& runtime, wire::Links& links, EndpointOwner& owner, Keyring keyring, EndpointOptions options)
      : exchange_(runtime, links, std::move(keyring), this),
        context_(exchange_.context),
        review_timer_(runtime, [this] { review(true); }),
        idle_review_timer_(runtime, [this] { review(false); }),
        attach_timer_(runtime, [this] { attach(); }),
        connect_timer_(runtime, [this] { note_missing_links(); }),
        idle_check_timer_(runtime, [this] { check_an_idle_session(); }),
        health_(runtime, context_.keyring, [this] { on_health_changed(); }),
        outlook_(context_.keyring, health_, options.replanning),
        detours_(runtime, context_.keyring),
        meter_(context_.keyring, health_),
        uplinks_(exchange_, meter_, std::bind_front(&EndpointCore::on_uplink_silent, this)),
        auditor_(exchange_, health_, meter_, std::bind_front(&Prober::watch, &prober_)),
        prober_(exchange_, outlook_, auditor_, meter_),
        services_{exchange_, health_,  outlook_, detours_, meter_,
                  uplinks_,  auditor_, owner,    options,  static_cast<wire::Incarnation>(runtime.random().next())},
        refiner_(runtime, outlook_, senders_) {
    if (options.refining && options.recoding) services_.on_traffic = [this] { refiner_.wake(); };
    follow_map();
  }

  void set_map(network::MapPtr map, network::Credentials credentials) override {
    // The graphs of the old map refer to it until they are dropped.
    const network::MapPtr old = context_.keyring.map();
    exchange_.set_keyring({std::move(map), std::move(credentials)});
    health_.on_new_map();
    outlook_.on_new_map();
    if (!displaced_) follow_map();
  }

  Status advise(const planner::Advice& advice) override {
    Sender* sender = advice.from == context_.self() ? find(senders_, advice.to) : nullptr;
    if (sender == nullptr) return fail("it is for a session that this gateway does not send");
    return sender->advise(advice);
  }

  [[nodiscard]] SessionState state(NodeId to) const override {
    const Sender* sender = find(senders_, to);
    if (sender == nullptr) return SessionState::kInfeasible;
    // The failures may have ended during the pause. Batches are still held back.
    const bool is_old_news = sender->book().falls_short() && pulse_.just_resumed();
    return sender->state() == SessionState::kInfeasible && is_old_news ? SessionState::kDegraded : sender->state();
  }
  [[nodiscard]] SessionReport session(NodeId to) const override {
    const Sender* sender = find(senders_, to);
    return sender != nullptr ? sender->report() : SessionReport{to, SessionState::kInfeasible};
  }
  [[nodiscard]] std::vector<SessionReport> sessions() const override {
    std::vector<SessionReport> reports;
    for (const auto& [peer, sender] : senders_) reports.push_back(sender->report());
    return reports;
  }
  [[nodiscard]] std::vector<InboundReport> inbound() const override {
    std::vector<InboundReport> reports;
    for (const auto& [peer, receiver] : receivers_) reports.push_back(receiver->report());
    return reports;
  }
  [[nodiscard]] HealthReport health() const override { return health_.report(); }
  [[nodiscard]] NodeCounters counters() const override { return exchange_.counters(); }
  std::vector<LinkUsage> take_usage() override { return meter_.take_usage(); }

  void on_link_up(NodeId neighbour) override {
    exchange_.on_link_up(neighbour);
    witnesses_.erase(neighbour);
    prober_.hurry({context_.self(), neighbour});
    for (const auto& [peer, sender] : senders_) sender->caller().hurry();
    for (const auto& [peer, receiver] : receivers_) receiver->on_link_up();
    uplinks_.on_heard(neighbour);
    on_uplinks_changed();
  }

  void on_link_down(NodeId neighbour, wire::LinkLoss loss) override {
    exchange_.on_link_down(neighbour, loss);
    note_missing_link(neighbour);
    on_uplinks_changed();
    if (loss == wire::LinkLoss::kSuperseded) hear_displaced(neighbour);
  }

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

  void follow_map() {
    const network::Network& network = context_.network();
    end_sessions([&](NodeId from, NodeId to) { return network.find_session(from, to) == nullptr; });
    double declared_mbps = 0;
    for (const network::Session& session : network.sessions()) {
      if (session.from != context_.self()) continue;
      declared_mbps += session.mbps;
      std::unique_ptr<Sender>& sender = senders_[session.to];
      if (sender) {
        sender->on_new_map(session);
      } else {
        sender = std::make_unique<Sender>(services_, session);
      }
    }
    services_.admission.set_declared_mbps(declared_mbps);
    for (const auto& [peer, receiver] : receivers_) receiver->on_new_map();
    attach_timer_.set_after(0ms);
    connect_timer_.set_after(kFirstConnectTime);
    idle_check_timer_.set_within(kIdleCheckGap);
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
    for (const auto& [peer, sender] : senders_) sender->attach();
    for (const network::Session& session : context_.network().sessions()) {
      if (session.to != context_.self() || receivers_.contains(session.from) || displaced_) continue;
      receivers_[session.from] =
          std::make_unique<Receiver>(exchange_, detours_, uplinks_, decoded_, session.from, services_.incarnation,
                                     services_.owner.sink_for(session.from));
    }
    review(false);
  }

  void note_missing_link(NodeId neighbour, LinkFault fault = LinkFault::kDown) {
    const LinkEnds link{context_.self(), neighbour};
    if (!senders_.empty() && health_.fail(link, fault, context_.now()))
      prober_.watch(link, fault, senders_.begin()->first);
  }

  void on_uplink_silent(NodeId relay, bool is_silent) {
    is_silent ? note_missing_link(relay, LinkFault::kSilent) : prober_.hurry({context_.self(), relay});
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
    for (size_t tries = 0; tries < senders_.size() && !health_.is_lagging(); ++tries) {
      const auto after = senders_.upper_bound(checked_);
      const auto& [peer, sender] = after != senders_.end() ? *after : *senders_.begin();
      checked_ = peer;
      if (sender->check_while_idle()) break;
    }
    if (!senders_.empty()) idle_check_timer_.set_after(kIdleCheckGap);
  }

  void on_health_changed() {
    if (!review_timer_.armed()) learned_ = context_.now();
    review_timer_.set_within(0ms);
  }

  void review(bool only_busy) {
    if (only_busy) {
      if (context_.now() < services_.planning.free_at()) return review_timer_.set(services_.planning.free_at());
      outlook_.refresh();
      idle_review_timer_.set_within(kIdleReviewDelay);
    }
    bool urgent = false;
    bool refusing = false;
    for (const auto& [peer, sender] : senders_) {
      if (!only_busy || sender->is_busy()) sender->review(only_busy ? learned_ : context_.now());
      if (!sender->book().falls_short()) continue;
      urgent = true;
      refusing = refusing || sender->book().state() == SessionState::kInfeasible;
    }
    prober_.set_urgent(urgent);
    health_.set_refusing(refusing);
    pulse_.set_running(refusing);
  }

  /// One bank or a few bad relays must not be able to stop a gateway, so it takes more witnesses than that.
  void hear_displaced(NodeId witness) {
    witnesses_.insert(witness);
    const std::vector<NodeId> neighbours = context_.network().neighbours(context_.self());
    const bool all_agree = std::ranges::includes(witnesses_, neighbours);
    if (displaced_ || (witnesses_.size() <= health_.most_bad() && !all_agree)) return;
    displaced_ = true;
    end_sessions([](NodeId, NodeId) { return true; });
    services_.owner.on_displaced();
  }

  void on_displaced_by(NodeId peer, const wire::Displaced& displaced) {
    if (displaced.retired != services_.incarnation) return;
    if (Sender* sender = find(senders_, peer); sender != nullptr && sender->caller().epoch() != nullptr)
      sender->caller().restart();
    if (Receiver* receiver = find(receivers_, peer)) receiver->close();
    hear_displaced(peer);
  }

  void on_message(const wire::Envelope& envelope) override {
    const auto message = wire::parse_message(envelope.body);
    if (!message) return context_.tally.drop(Drop::kMalformed);
    const NodeId peer = envelope.route.front();
    const wire::Route back(envelope.route.rbegin(), envelope.route.rend());
    const auto to_sender = [&](auto handler, const auto& said) {
      Sender* sender = find(senders_, peer);
      if (sender == nullptr) return context_.tally.drop(Drop::kUnasked);
      meter_.count_envelope(peer, envelope);
      std::invoke(handler, sender->caller(), said, back);
    };
    const auto to_receiver = [&](auto handler, const auto& said) {
      Receiver* receiver = find(receivers_, peer);
      if (receiver == nullptr) return context_.tally.drop(Drop::kUnasked);
      std::invoke(handler, receiver, said, back);
    };
    std::visit(Overloaded{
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

  void on_decodable(const PlanFacts& plan, uint64_t generation, std::vector<coding::Symbols> symbols) override {
    uplinks_.on_traffic();
    if (Receiver* receiver = find(receivers_, plan.flow.from))
      receiver->on_decodable(plan, generation, std::move(symbols));
  }
  void on_trouble(const PlanFacts& plan, uint64_t generation, bool undecodable) override {
    if (Receiver* receiver = find(receivers_, plan.flow.from)) receiver->on_trouble(plan, generation, undecodable);
  }
  void on_congestion(const PlanFacts& plan) override {
    if (Receiver* receiver = find(receivers_, plan.flow.from)) receiver->on_congestion();
  }
  void on_straggler(const PlanFacts& plan, Duration behind) override {
    if (Receiver* receiver = find(receivers_, plan.flow.from)) receiver->on_straggler(behind);
  }
  void on_top_up(const PlanFacts& plan) override {
    if (Receiver* receiver = find(receivers_, plan.flow.from)) receiver->on_top_up();
  }

  Exchange exchange_;
  Context& context_;
  Instant learned_;

  Timer review_timer_;
  Timer idle_review_timer_;
  Timer attach_timer_;
  Timer connect_timer_;
  Timer idle_check_timer_;
  NodeId checked_{};
  Health health_;
  Outlook outlook_;
  Detours detours_;
  Meter meter_;
  Uplinks uplinks_;
  Auditor auditor_;
  Prober prober_;
  Services services_;
  Senders senders_;
  SharedBudget decoded_{160 << 20, kMaxGenerationBytes};  ///< And not yet stored.
  std::map<NodeId, std::unique_ptr<Receiver>> receivers_;
  Refiner refiner_;
  std::set<NodeId> witnesses_;
  Pulse pulse_{context_.runtime};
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
