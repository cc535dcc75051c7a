#include "coordinator/overview.h"

namespace relaymesh::coordinator {
namespace {

constexpr Duration kStalledAfter = 10s;
/// Two reports in a row with no progress.
constexpr Duration kMotionlessAfter = 3s;

bool is_stalled(const SessionView& view) { return view.is_current && view.watched->stalled_for() >= kStalledAfter; }

SessionCondition condition_of(const Overview& overview, const SessionView& view) {
  using protocol::SessionState;
  if (view.session == nullptr) return SessionCondition::kRemoved;
  if (overview.health.state(view.from) == NodeState::kRevoked ||
      overview.health.state(view.to) == NodeState::kRevoked) {
    return SessionCondition::kRevoked;
  }
  if (view.backlog().forked || (view.inbox != nullptr && (view.inbox->forked || view.inbox->reader_forked)))
    return SessionCondition::kForked;
  if (!view.is_current) return SessionCondition::kUnknown;
  const SessionState state = view.watched->status().state;
  if (state == SessionState::kInfeasible) return SessionCondition::kInfeasible;
  if (state == SessionState::kPeerDown) return SessionCondition::kPeerDown;
  if (is_stalled(view) || view.watched->status().spool_is_full || view.watched->status().turns_away ||
      overview.board.last_heard(view.from)->status.stores_nothing)
    return SessionCondition::kStalled;
  return state == SessionState::kDegraded ? SessionCondition::kDegraded : SessionCondition::kProtected;
}

bool is_blocked(const Overview& overview, const SessionView& view) {
  const bool has_backlog = view.watched != nullptr && view.watched->has_backlog();
  // A closing session takes no new batch in any case.
  if (view.condition >= SessionCondition::kStalled)
    return has_backlog || view.session == nullptr || !view.session->closing;
  if (view.is_current) return is_stalled(view);
  const WatchedNode* sender = overview.board.current(view.from, overview.now);
  if (sender != nullptr) return view.watched != nullptr && sender->status.group.unserved_shards > 0;
  return has_backlog && overview.health.state(view.from) == NodeState::kDown;
}

bool lacks_receiver(const Overview& overview, const SessionView& view) {
  if (view.session == nullptr || (view.session->closing && view.backlog().pending_batches == 0)) return false;
  return overview.health.state(view.to) == NodeState::kDown || overview.health.unreached.contains(view.to) ||
         (view.is_current && view.watched->status().state == protocol::SessionState::kPeerDown);
}

bool is_moving(const SessionView& view) {
  return view.watched->seen_moving() && view.watched->stalled_for() < kMotionlessAfter &&
         !view.watched->may_be_held() && !view.lacks_receiver;
}

SessionView view_session(const Overview& overview, NodeId from, NodeId to) {
  const network::Network& network = overview.map.network;
  SessionView view{.from = from, .to = to, .session = network.find_session(from, to)};
  view.prices = prices_of(overview.map, overview.tier, from, to);
  if (view.session != nullptr && overview.tier != nullptr) {
    view.verdict = &overview.tier->allocation.verdicts[view.session - network.sessions().data()];
  }
  if (const WatchedNode* sender = overview.board.last_heard(from); sender != nullptr && sender->sessions.contains(to)) {
    view.watched = &sender->sessions.at(to);
    view.is_current = overview.now - view.watched->heard() < StatusBoard::kSilentAfter &&
                      !sender->lacks_owner(to, overview.now) &&
                      !(overview.health.state(from) == NodeState::kDown && sender->is_overdue(overview.now));
  }
  view.receiver = overview.board.current(to, overview.now);
  if (view.receiver != nullptr) view.inbox = view.receiver->inbox(from);
  view.condition = condition_of(overview, view);
  view.blocked = is_blocked(overview, view);
  view.lacks_receiver = lacks_receiver(overview, view);
  view.unproven = view.is_current && view.watched->has_backlog() && !view.blocked && !is_moving(view);
  if (view.is_current && !view.blocked && !view.unproven) {
    const double reserved_mbps =
        view.verdict != nullptr && view.verdict->advice ? view.verdict->advice->reserved_mbps : 0;
    view.seconds_to_drain = view.watched->seconds_to_drain(reserved_mbps * 1e6 / 8).value_or(0);
  }
  if (overview.seconds_to_deadline && view.session != nullptr && view.watched != nullptr &&
      view.watched->has_backlog()) {
    const Instant last_deadline = overview.now + from_seconds(*overview.seconds_to_deadline) - 24h;
    // A backlog that was reported just before the deadline may have cleared since.
    view.overdue = view.watched->oldest_pending_since() < last_deadline &&
                   (!view.is_current || view.watched->heard() >= last_deadline);
    view.undated = !view.overdue && view.watched->may_predate(last_deadline);
  }
  return view;
}

void add_session(Overview& overview, NodeId from, NodeId to) {
  const SessionView& view = overview.sessions.emplace_back(view_session(overview, from, to));
  ++overview.sessions_by_condition[static_cast<size_t>(view.condition)];
  if (view.blocked) ++overview.blocked_sessions;
  if (view.overdue) ++overview.overdue_sessions;
  if (view.undated) ++overview.undated_sessions;
  if (view.unproven) ++overview.unproven_sessions;
  if (view.lacks_receiver) overview.absent_banks.insert(to);
  if (view.verdict != nullptr && view.verdict->slowed_by) ++overview.slowed_sessions;
  if (view.watched == nullptr) return;

  overview.pending_batches += static_cast<double>(view.watched->status().backlog.pending_batches);
  overview.pending_bytes += static_cast<double>(view.watched->status().backlog.pending_bytes);
  overview.bytes_per_second += view.bytes_per_second();
  overview.seconds_to_drain = std::max(overview.seconds_to_drain, view.seconds_to_drain);
  overview.costs += view.watched->costs(overview.now, view.prices);
}

void add_node(Overview& overview, NodeId id) {
  const network::Map& map = overview.map;
  const bool is_bank = !map.network.is_relay(id);
  if (is_bank && !map.enrolment(id).has_left()) overview.banks.push_back(id);
  if (map.enrolment(id).keys.empty()) return;
  const WatchedNode* last = overview.board.last_heard(id);
  if (last != nullptr && last->status.map_version <= map.version && last->status.map_root != map.root) {
    overview.on_older_maps.push_back(id);
  }
  if (!is_bank) return;
  ++overview.enrolled_banks;
  if (last == nullptr || last->is_silent(overview.now)) return overview.silent_banks.push_back(id);
  if (overview.tier != nullptr && overview.tier->banks.at(id).tag == last->status.advice_tag) ++overview.advised_banks;
  for (const node::InboxStatus& inbox : last->status.inboxes) {
    overview.uncollected_batches += static_cast<double>(inbox.uncollected_batches);
  }
  const Instant started = overview.board.started();
  if (last->heard - last->status.uptime < started && overview.now - started < WatchedSession::kCostMemory) {
    overview.costs_are_partial = true;
  }
}

void add_removed_sessions(Overview& overview, NodeId bank) {
  const WatchedNode* last = overview.board.last_heard(bank);
  // A bank that has left and stopped is no longer the operator's to watch.
  if (last == nullptr || (overview.map.enrolment(bank).has_left() && last->is_silent(overview.now))) return;
  for (const auto& [to, watched] : last->sessions) {
    if (watched.has_backlog() && !overview.map.network.is_relay(to) &&
        overview.map.network.find_session(bank, to) == nullptr) {
      add_session(overview, bank, to);
    }
  }
}

Outlook outlook_of(const Overview& overview) {
  if (overview.overdue_sessions > 0) return Outlook::kMissed;
  if (overview.blocked_sessions > 0) return Outlook::kBlocked;
  if (overview.seconds_to_deadline && overview.seconds_to_drain > *overview.seconds_to_deadline) {
    // The reserved rate stands in for a pace at first, and a session may go far faster than that.
    const bool is_measured = std::ranges::any_of(overview.sessions, [&](const SessionView& view) {
      return view.seconds_to_drain > *overview.seconds_to_deadline && view.watched->has_a_pace();
    });
    return is_measured ? Outlook::kLate : Outlook::kUnknown;
  }
  const bool knows_all = overview.silent_banks.empty() && overview.absent_banks.empty() &&
                         overview.unreported_sessions() + overview.unproven_sessions + overview.undated_sessions == 0;
  return knows_all ? Outlook::kOnCourse : Outlook::kUnknown;
}

}  // namespace

Prices prices_of(const network::Map& map, const Tier* tier, NodeId from, NodeId to) {
  const network::Session* session = map.network.find_session(from, to);
  if (tier == nullptr || session == nullptr) return {};
  const size_t place = session - map.network.sessions().data();
  const auto& advice = tier->allocation.verdicts[place].advice;
  if (!advice) return {};
  return {advice->optimum_per_gb, tier->is_final ? std::optional(tier->three_copies_per_gb[place]) : std::nullopt};
}

Overview survey(const network::Map& map, const Tier* tier, const StatusBoard& board, Instant now,
                std::optional<Duration> to_deadline) {
  Overview overview{.map = map, .board = board, .now = now, .tier = tier, .health = assess(map, board, now)};
  if (to_deadline) overview.seconds_to_deadline = to_seconds(*to_deadline);
  for (const network::Session& session : map.network.sessions()) add_session(overview, session.from, session.to);
  for (size_t place = 0; place < map.enrolments.size(); ++place) {
    add_node(overview, static_cast<NodeId>(place));
    add_removed_sessions(overview, static_cast<NodeId>(place));
  }
  if (!overview.silent_banks.empty() || overview.unreported_sessions() > 0) overview.costs_are_partial = true;
  overview.outlook = outlook_of(overview);
  return overview;
}

}  // namespace relaymesh::coordinator
