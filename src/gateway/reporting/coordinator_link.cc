#include "gateway/reporting/coordinator_link.h"

#include "gateway/reporting/holdings.h"
#include "ledger/keeping/gateway_ledger.h"
#include "node/backlog_age.h"
#include "node/long_poll.h"
#include "node/reporter.h"

namespace relaymesh::node {
namespace {

/// What a crash can lose of the ledger.
constexpr Duration kCountEvery = 1s;
constexpr Duration kAccusationLasts = 1min;
constexpr size_t kMostAccusedLinks = 64;
/// Long enough for a status to reach every coordinator.
constexpr Duration kRepeatsProbedFor = 5s;

void describe_transport(SessionStatus& status, protocol::SessionReport session) {
  status.state = session.state;
  status.held_by = session.held_by;
  status.standing_by = session.standing_by;
  status.turns_away = session.checking_routes;
  status.cut = std::move(session.cut);
  status.cut_links = std::move(session.cut_links);
  status.cut_has_failed = session.cut_has_failed;
  status.peer_clock_ahead = session.peer_clock_ahead;
  status.last_abort = std::move(session.aborts.last_cause);
  status.plan = std::move(session.plan);
  status.delivered_bytes = session.delivered_bytes;
  status.resent_generations = session.resent_generations;
  status.dollars = session.dollars.total();
}

/// How much of one channel's totals the ledger has had.
struct Counted {
  uint64_t acknowledged_bytes = 0;
  uint64_t packed_bytes = 0;
  uint64_t saved_bytes = 0;

  /// New receipts take their share of what was saved on the bytes that had none.
  GatewayLedger::Payload catch_up(const Backlog& backlog) {
    // A store that is opened again counts from zero.
    if (backlog.acknowledged_bytes < acknowledged_bytes) acknowledged_bytes = 0;
    if (backlog.packed_bytes < packed_bytes || backlog.saved_bytes < saved_bytes) packed_bytes = saved_bytes = 0;
    const bool is_first = acknowledged_bytes == 0;
    const uint64_t added = backlog.acknowledged_bytes - std::exchange(acknowledged_bytes, backlog.acknowledged_bytes);
    const uint64_t saved = backlog.saved_bytes - saved_bytes;
    const uint64_t streamed = backlog.packed_bytes - packed_bytes + saved;
    const uint64_t taken = std::min(added, streamed);
    const auto share = static_cast<uint64_t>(taken > 0 ? __uint128_t{saved} * taken / streamed : 0);
    // What is left when all have receipts was sent twice.
    const bool is_idle = backlog.pending_batches == 0;
    packed_bytes = is_idle ? backlog.packed_bytes : packed_bytes + taken - share;
    saved_bytes = is_idle ? backlog.saved_bytes : saved_bytes + share;
    return {added, is_first ? backlog.inherited : custody::Tally(), backlog.tally, share};
  }
};

class Link final : public CoordinatorLink {
 public:
  Link(io::EventLoop& loop, Membership& membership, Facts facts)
      : runtime_(loop),
        membership_(membership),
        facts_(std::move(facts)),
        billing_map_(membership.map()),
        advice_(loop, membership, facts_.advise, [this] { reporter_.hurry(); }),
        ledger_(loop, membership, facts_.member, facts_.started),
        reporter_(loop, membership,
                  {Reporter::kGatewayEvery, std::bind_front(&Link::describe, this),
                   std::bind_front(&GatewayLedger::post, &ledger_), std::bind_front(&Link::read_status, this),
                   std::bind_front(&Link::probe, this)}),
        count_timer_(loop, [this] { count_then([this](Reading& reading) { accuse(std::move(reading.health)); }); }) {
    membership.on_change(lifetime_.guard([this] {
      count_then([this, map = membership_.map()](Reading&) {
        note_new_carriers(billing_map_->network, map->network);
        billing_map_ = map;
      });
      advice_.on_map_changed();
    }));
    count_timer_.set_after(facts_.member != 0 ? 0s : kCountEvery);
    if (membership.coordinators().empty()) return;
    const std::string path = "/v1/advice/" + io::percent_encode(membership.settings().name);
    poll_.emplace(
        loop, membership.coordinators(),
        LongPoll::Subject{.name = "advice",
                          .target = [this, path] { return fmt::format("{}?after={}", path, advice_.offered_tag()); },
                          .take = [this](Buffer bytes) { return advice_.offer(std::move(bytes)); }});
  }

  ~Link() override {
    count();
    facts_.settle();
  }

  void write_metrics(io::Metrics& metrics) const override {
    metrics.counter("refused_advice_total", "Advice from the coordinator that was malformed or failed certification.",
                    advice_.refusals() + (poll_ ? poll_->refusals() : 0));
    metrics.gauge("unposted_ledger_pages", "Ledger pages that the coordinator has yet to store.",
                  ledger_.unposted_pages());
  }

 private:
  struct SignedAccusation {
    Instant made;
    std::set<protocol::LinkFault> faults;
    Bytes bytes;
  };

  /// Of one peer.
  struct Progress {
    uint64_t stored = 0;
    uint64_t sent = 0;
    uint64_t answered = 0;
    bool has_asked = false;
    WallTime started;
    bool is_out_of_time = false;
  };

  struct ProbedOrder {
    uint64_t id = 0;
    Instant ended;
    protocol::ProbedRoutes routes;
  };

  void probe(const ProbeOrder& order) {
    if (probing_.use_count() > static_cast<long>(kMostReportedOrders)) return;
    facts_.probe(order.routes, lifetime_.guard([this, id = order.id, turn = probing_](protocol::ProbedRoutes routes) {
      if (probed_.size() == kMostReportedOrders) probed_.erase(probed_.begin());
      probed_.push_back({id, runtime_.now(), std::move(routes)});
      reporter_.hurry();
    }));
  }

  void count() override {
    count_then([](Reading&) {});
  }

  void count_then(std::function<void(Reading&)> then) {
    facts_.read(Reading::Purpose::kLedger, lifetime_.guard([this, then = std::move(then), map = membership_.map(),
                                                            asked = runtime_.now()](Reading reading) {
      record(reading, *map, asked);
      then(reading);
    }));
  }

  /// `map` is the one that the workers had.
  void record(const Reading& reading, const network::Map& map, Instant asked) {
    // The endpoint hears of a new map first, and may already have used a link that only that one prices.
    std::vector<protocol::LinkUsage> usage;
    std::vector<protocol::LinkUsage> on_new_links;
    for (const protocol::LinkUsage& used : reading.usage) {
      (billing_map_->network.link_between(used.from, used.to) ? usage : on_new_links).push_back(used);
    }
    std::map<ChannelId, GatewayLedger::Payload> payload;
    std::map<ChannelId, Counted> counted;
    for (const Backlog& backlog : reading.backlogs) {
      look_at(backlog);
      ledger_.note_lost_disk(backlog.lost_disk_ran_at);
      const ChannelId to(backlog.to, backlog.channel);
      const GatewayLedger::Payload added = (counted[to] = counted_[to]).catch_up(backlog);
      if (added.bytes > 0) payload[to] = added;
    }
    counted_ = std::move(counted);
    ledger_.set_listed_members(facts_.listed());
    ledger_.record(*billing_map_, usage, payload, peers_at_work(reading, asked), facts_.members());
    if (!on_new_links.empty()) ledger_.record(map, on_new_links, {}, {}, {});
    count_timer_.set_after(kCountEvery);
  }

  /// Those that have stored, sent, asked or answered more since the last call. A time by this clock says nothing of one
  /// that is out.
  GatewayLedger::HeardPeers peers_at_work(const Reading& reading, Instant asked) {
    const Instant since = std::exchange(progress_at_, asked);
    std::map<NodeId, Progress> progress;
    const auto add = [&](NodeId peer, const auto& session) -> Progress& {
      Progress& sum = progress[peer];
      sum.started = std::max(sum.started, session.peer_started);
      sum.is_out_of_time |= session.peer_clock_ahead != 0s;
      return sum;
    };
    for (const auto& session : reading.sessions) {
      Progress& sum = add(session.to, session);
      sum.stored = session.delivered_bytes;
      sum.answered = session.answered_traces;
    }
    for (const auto& session : reading.inbound) {
      Progress& sum = add(session.from, session);
      sum.sent = session.generations;
      sum.has_asked = session.peer_heard >= since;
    }
    GatewayLedger::HeardPeers peers;
    for (const auto& [peer, now] : progress) {
      if (now.is_out_of_time) continue;
      const Progress& before = progress_[peer];
      if (now.answered > before.answered || now.has_asked) peers[peer] = {};
      if (now.stored > before.stored || now.sent > before.sent) peers[peer] = {now.started, now.sent > before.sent};
    }
    progress_ = std::move(progress);
    return peers;
  }

  void note_new_carriers(const network::Network& before, const network::Network& after) {
    for (size_t place = 0; place < std::min(before.nodes().size(), after.nodes().size()); ++place) {
      if (before.nodes()[place].carrier != after.nodes()[place].carrier)
        changed_hands_[static_cast<NodeId>(place)] = runtime_.now();
    }
  }

  [[nodiscard]] bool has_accused(NodeId relay, protocol::LinkFault fault) const {
    const auto [first, end] = accusations_.equal_range(relay);
    return std::any_of(first, end, [&](const auto& entry) { return entry.second.faults.contains(fault); });
  }

  /// Signs the evidence against each suspect each minute, and at once if it shows a new kind of fault.
  void accuse(protocol::HealthReport health) {
    if (membership_.coordinators().empty()) return;
    const Instant now = runtime_.now();
    std::erase_if(accusations_, [&](const auto& entry) { return now - entry.second.made >= kAccusationLasts; });
    const network::Map& map = *membership_.map();
    const network::Credentials& own = membership_.credentials();
    for (protocol::Suspect& suspect : health.suspects) {
      // An accusation counts against the carrier of its map, which did not cause a failure that began before its time.
      if (const auto since = changed_hands_.find(suspect.relay); since != changed_hands_.end())
        std::erase_if(suspect.evidence, [&](const auto& link) { return now - link.age < since->second; });
      const auto is_new = [&](const protocol::LinkEvidence& link) { return !has_accused(suspect.relay, link.fault); };
      // What is new comes first, and a proof of forgery first of all, in case some must be left out.
      std::ranges::stable_sort(suspect.evidence, std::greater(), [&](const protocol::LinkEvidence& link) {
        return std::pair(is_new(link), link.fault == protocol::LinkFault::kCorrupt);
      });
      if (suspect.evidence.empty() || !is_new(suspect.evidence.front())) continue;
      suspect.evidence.resize(std::min(suspect.evidence.size(), kMostAccusedLinks));
      const Bytes body = encode(Accusation{runtime_.wall_time(), map.version, suspect}, map.network);
      SignedAccusation made{now, {}, sign_report(ReportKind::kAccusation, body, own.self, own.current(map))};
      for (const protocol::LinkEvidence& link : suspect.evidence) made.faults.insert(link.fault);
      accusations_.emplace(suspect.relay, std::move(made));
    }
  }

  PendingBatches look_at(const Backlog& backlog) {
    PendingBatches pending{backlog.channel, backlog.receipted_seq, backlog.pending_batches, {}, backlog.is_held};
    const Instant now = runtime_.now();
    BacklogAge& age = ages_[{backlog.to, backlog.channel}];
    age.look(pending, now);
    pending.waits = age.waits(now);
    return pending;
  }

  void read_status(Task then) {
    facts_.read(Reading::Purpose::kStatus,
                lifetime_.guard([this, then = std::move(then), tag = advice_.gone_through_tag()](Reading reading) {
                  reading.stores.advice_tag = tag;
                  for_status_ = std::move(reading);
                  then();
                }));
  }

  void describe(NodeStatus& status) {
    Reading reading = std::exchange(for_status_, {});
    std::map<NodeId, SessionStatus> sessions;
    for (const Backlog& backlog : reading.backlogs) {
      PendingBatches pending = look_at(backlog);
      SessionStatus& session = sessions.try_emplace(backlog.to, SessionStatus{{backlog.to}}).first->second;
      add(session.backlog, backlog);
      if (pending.count == 0) continue;
      session.oldest_pending = std::max(session.oldest_pending, pending.waits.front().length);
      if (session.pending.size() < kMostReportedChannels) session.pending.push_back(std::move(pending));
    }
    for (protocol::SessionReport& session : reading.sessions) {
      SessionStatus& entry = sessions.try_emplace(session.to, SessionStatus{{session.to}}).first->second;
      describe_transport(entry, std::move(session));
    }
    for (const NodeId to : reading.full_spools) sessions.at(to).spool_is_full = true;
    for (auto& [to, lapse] : reading.lapses) {
      sessions.at(to).turns_away = true;
      sessions.at(to).backlog.problem = std::move(lapse);
    }
    for (auto& [to, session] : sessions) status.sessions.push_back(std::move(session));
    status.inboxes = std::move(reading.stores.inboxes);
    status.problem = std::move(reading.stores.problem);
    status.stores_nothing = reading.stores.stores_nothing;
    status.advice_tag = reading.stores.advice_tag;
    status.health = std::move(reading.health);
    for (const auto& [relay, accusation] : accusations_) status.accusations.push_back(accusation.bytes);
    std::erase_if(probed_, [&](const ProbedOrder& order) { return runtime_.now() - order.ended > kRepeatsProbedFor; });
    auto& probed = status.probed.emplace();
    for (const ProbedOrder& order : probed_) probed[order.id] = order.routes;
    facts_.describe(status);
    status.group.member = facts_.member;
  }

  Runtime& runtime_;
  Membership& membership_;
  Facts facts_;
  Reading for_status_;
  /// The map that the uncounted bytes were sent under.
  network::MapPtr billing_map_;
  /// These two are by peer, at the last count.
  std::map<ChannelId, Counted> counted_;
  std::map<NodeId, Progress> progress_;
  Instant progress_at_;
  std::map<ChannelId, BacklogAge> ages_;
  std::multimap<NodeId, SignedAccusation> accusations_;
  /// When each relay passed to another carrier.
  std::map<NodeId, Instant> changed_hands_;
  std::vector<ProbedOrder> probed_;
  /// Each order that is being carried out holds a copy.
  std::shared_ptr<char> probing_ = std::make_shared<char>();
  AdviceKeeper advice_;
  GatewayLedger ledger_;
  Reporter reporter_;
  std::optional<LongPoll> poll_;
  Timer count_timer_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<CoordinatorLink> CoordinatorLink::create(io::EventLoop& loop, Membership& membership, Facts facts) {
  return std::make_unique<Link>(loop, membership, std::move(facts));
}

}  // namespace relaymesh::node
