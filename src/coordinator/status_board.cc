#include "coordinator/status_board.h"

#include <utility>

#include "node/reporter.h"

#include "network/authority.h"

namespace relaymesh::coordinator {
namespace {

/// For gateways to find a new relay's links sound, after they found them down while it was not yet running.
constexpr Duration kStartingTakes = 2min;
/// A report may come this late.
constexpr Duration kReportTakes = 3s;

bool is_fresh(const WatchedProcess& member, Instant now) {
  return now - member.heard < node::Reporter::kGatewayEvery + kReportTakes;
}

void note_lost_links(WatchedNode& watched, const std::vector<node::LinkStatus>& links, Instant now) {
  std::map<NodeId, Instant> since = std::exchange(watched.lost, {});
  for (const node::LinkStatus& before : watched.status.links) {
    if (before.up) since[before.neighbour] = now;
  }
  for (const node::LinkStatus& link : links) {
    if (!link.up) watched.lost.insert(since.extract(link.neighbour));
  }
}

bool has_an_uplink(NodeId bank, const node::NodeStatus& status) {
  return std::ranges::any_of(status.links, [&](const node::LinkStatus& link) {
    return link.up && std::ranges::none_of(status.health.failing_links, [&](const protocol::LinkEvidence& failing) {
             return failing.from == bank && failing.to == link.neighbour;
           });
  });
}

/// Whether the member has lost the others or all the relays, while the witness serves in its place.
bool serves_without(NodeId bank, const WatchedNode& watched, const WatchedProcess& witness,
                    const WatchedProcess& member) {
  const node::GroupStatus& group = witness.status.group;
  if (group.unserved_shards > 0 || group.answering_members.empty()) return false;
  if (std::ranges::count(group.answering_members, member.status.group.member) == 0)
    return member.status.group.unserved_shards > 0;
  // An idle member is slow to miss its relays, so only a session shows that they work.
  const auto is_protected = [&](NodeId to) {
    const auto session = watched.sessions.find(to);
    return session != watched.sessions.end() && session->second.status().state == protocol::SessionState::kProtected &&
           !session->second.status().turns_away;
  };
  return member.receivers.empty() && !member.status.health.failing_links.empty() &&
         !has_an_uplink(bank, member.status) && has_an_uplink(bank, witness.status) &&
         std::ranges::any_of(witness.receivers, is_protected);
}

void note_cut_off_members(NodeId bank, WatchedNode& watched, Instant now) {
  for (auto& entry : watched.members) {
    entry.second.is_cut_off = std::ranges::any_of(watched.members, [&](const auto& witness) {
      return witness.first != entry.first && is_fresh(witness.second, now) &&
             serves_without(bank, watched, witness.second, entry.second);
    });
  }
}

/// A link is up if it is for any member. Where they differ otherwise, the worst shows.
void merge(node::NodeStatus& all, const WatchedProcess& process) {
  const node::NodeStatus& one = process.status;
  if (one.map_version < all.map_version)
    std::tie(all.map_version, all.map_root) = std::tie(one.map_version, one.map_root);
  if (one.advice_tag != all.advice_tag) all.advice_tag = 0;
  all.newest_wire_version = std::min(all.newest_wire_version, one.newest_wire_version);
  all.program_version = std::min(all.program_version, one.program_version);
  all.uptime = std::max(all.uptime, one.uptime);
  // One that has yet to join knows nothing of the group.
  if (all.group.listed_members.empty() && !one.group.listed_members.empty()) all.group = one.group;
  all.stores_nothing = all.stores_nothing && one.stores_nothing;
  if (all.problem.empty() && !one.problem.empty())
    all.problem = fmt::format("member {}: {}", one.group.member, one.problem);
  if (process.is_cut_off) return;
  const auto append = [](auto& to, const auto& from) { to.insert(to.end(), from.begin(), from.end()); };
  append(all.links, one.links);
  append(all.inboxes, one.inboxes);
  append(all.health.failing_links, one.health.failing_links);
  append(all.health.suspects, one.health.suspects);
}

node::NodeStatus merged(const std::map<uint32_t, WatchedProcess>& members, uint32_t latest, Instant now) {
  if (members.at(latest).is_cut_off) {
    latest = std::ranges::max_element(members, {}, [](const auto& member) {
               return std::pair(!member.second.is_cut_off, member.second.heard);
             })->first;
  }
  node::NodeStatus all = members.at(latest).status;
  if (latest != 0 && !all.problem.empty()) all.problem = fmt::format("member {}: {}", latest, all.problem);
  for (const auto& [member, process] : members) {
    if (member != latest && now - process.heard < StatusBoard::kSilentAfter) merge(all, process);
  }
  std::ranges::stable_sort(all.inboxes, {}, &node::InboxStatus::from);
  all.inboxes.erase(std::unique(all.inboxes.begin(), all.inboxes.end(),
                                [](const auto& a, const auto& b) { return a.from == b.from; }),
                    all.inboxes.end());
  std::ranges::sort(all.links, {}, [](const node::LinkStatus& link) { return std::pair(link.neighbour, !link.up); });
  all.links.erase(std::unique(all.links.begin(), all.links.end(),
                              [](const auto& a, const auto& b) { return a.neighbour == b.neighbour; }),
                  all.links.end());
  return all;
}

}  // namespace

bool WatchedNode::is_silent(Instant now) const {
  return now - heard >= (is_relay ? StatusBoard::kRelaySilentAfter : StatusBoard::kSilentAfter);
}

bool WatchedNode::is_overdue(Instant now) const {
  return now - heard >= (is_relay ? node::Reporter::kRelayEvery : node::Reporter::kGatewayEvery) + kReportTakes;
}

MemberState WatchedNode::state_of(uint32_t member, Instant now) const {
  MemberState state = MemberState::kUnknown;
  for (const auto& [witness, process] : members) {
    if (!is_fresh(process, now)) continue;
    if (witness == member) return process.is_cut_off ? MemberState::kDown : MemberState::kUp;
    const std::vector<uint32_t>& answering = process.status.group.answering_members;
    if (answering.empty() || state == MemberState::kSilent) continue;
    state = std::ranges::count(answering, member) > 0 ? MemberState::kSilent : MemberState::kDown;
  }
  return state == MemberState::kDown || std::ranges::count(missing_members(now), member) > 0 ? state : MemberState::kUp;
}

bool WatchedNode::has_spare(Instant now) const {
  return std::ranges::any_of(members, [&](const auto& witness) {
    const node::GroupStatus& group = witness.second.status.group;
    const size_t listed = group.listed_members.size();
    const size_t ready = group.answering_members.empty() ? listed - std::min(listed, missing_members(now).size())
                                                         : group.caught_up_members;
    return is_fresh(witness.second, heard) && ready > listed / 2 + 1 && group.shards_with_one_copy == 0;
  });
}

bool WatchedNode::lacks_owner(NodeId to, Instant now) const {
  return status.group.unserved_shards > 0 && std::ranges::none_of(members, [&](const auto& member) {
           return member.second.receivers.contains(to) && state_of(member.first, now) != MemberState::kDown;
         });
}

std::vector<uint32_t> WatchedNode::missing_members(Instant now) const {
  std::vector<uint32_t> missing = status.group.listed_members;
  std::erase_if(missing, [&](uint32_t member) {
    return members.contains(member) && now - members.at(member).heard < StatusBoard::kSilentAfter;
  });
  return missing;
}

const node::InboxStatus* WatchedNode::inbox(NodeId from) const {
  const auto found = std::ranges::lower_bound(status.inboxes, from, {}, &node::InboxStatus::from);
  return found != status.inboxes.end() && found->from == from ? &*found : nullptr;
}

void StatusBoard::take(NodeId node, bool is_relay, node::NodeStatus status, Instant now,
                       const std::function<Prices(NodeId to)>& prices) {
  // A relay's word counts only for its own links.
  if (is_relay) {
    status.sessions.clear();
    status.inboxes.clear();
    status.health = {};
  }
  WatchedNode& watched = nodes_[node];
  const uint32_t member = is_relay ? 0 : status.group.member;
  const auto [entry, is_first] = watched.members.try_emplace(member);
  WatchedProcess& process = entry->second;
  const bool restarted = !is_first && (status.uptime < process.status.uptime || now - status.uptime > process.heard);
  const bool from_its_start = !is_first || now - status.uptime >= started_;
  if (restarted) process.totals.clear();
  const Duration counted_for = is_first || restarted ? Duration() : status.uptime - process.status.uptime;

  std::set<NodeId> receivers;
  for (node::SessionStatus& session : std::exchange(status.sessions, {})) {
    const NodeId to = session.backlog.to;
    receivers.insert(to);
    SessionTotals totals = SessionTotals::of(session);
    // A session that is out of the map is reported with no dollars, and has them all again on its return.
    if (totals.dollars == 0) totals.dollars = process.totals[to].dollars;
    const SessionTotals earlier = std::exchange(process.totals[to], totals);
    const auto before = watched.sessions.find(to);
    if (before == watched.sessions.end()) {
      // A member does not say since when it has owned the session.
      const bool may_be_inherited = member != 0 || session.oldest_pending + kReportTakes >= status.uptime;
      WatchedSession& added =
          watched.sessions.try_emplace(to, std::move(session), now, from_its_start, prices(to), unreported_[{node, to}])
              .first->second;
      if (may_be_inherited) added.doubt_ages(Instant::min());
      unreported_.erase({node, to});
    } else {
      const bool is_new_here = restarted || !process.receivers.contains(to);
      before->second.follow(std::move(session), from_its_start ? earlier : totals, now, is_new_here,
                            stores_nothing(node, to, now), prices(to), counted_for);
    }
  }
  // What a member no longer reports has gone to another, and stays in sight until that one speaks.
  if (member == 0)
    std::erase_if(watched.sessions, [&](const auto& session) { return !receivers.contains(session.first); });

  std::erase_if(watched.recent_failures,
                [&](const auto& link) { return now - link.second.reported > kRemembersFailuresFor; });
  for (const protocol::LinkEvidence& link : status.health.failing_links) {
    if (link.fault != protocol::LinkFault::kSlow) watched.recent_failures[{link.from, link.to}] = {now - link.age, now};
  }
  note_running(node, now);
  for (const node::LinkStatus& link : status.links) {
    if (link.up) note_running(link.neighbour, now);
  }
  if (status.probed) status.probed->clear();
  process.heard = now;
  process.status = std::move(status);
  process.receivers = std::move(receivers);
  std::erase_if(watched.members, [&](const auto& other) { return (other.first == 0) != (member == 0); });
  watched.heard = now;
  watched.is_relay = is_relay;
  note_cut_off_members(node, watched, now);
  node::NodeStatus together = merged(watched.members, member, now);
  watched.unserved_since =
      together.group.unserved_shards > 0 ? std::optional(watched.unserved_since.value_or(now)) : std::nullopt;
  note_lost_links(watched, together.links, now);
  watched.status = std::move(together);
}

bool StatusBoard::stores_nothing(NodeId from, NodeId to, Instant now) const {
  const WatchedNode* receiver = current(to, now);
  const node::InboxStatus* inbox = receiver != nullptr ? receiver->inbox(from) : nullptr;
  return inbox != nullptr && (inbox->full || receiver->status.stores_nothing);
}

void StatusBoard::note_running(NodeId node, Instant now) {
  const auto newcomer = newcomers_.find(node);
  if (newcomer != newcomers_.end() && !newcomer->second) newcomer->second = now;
}

void StatusBoard::on_map_changed(const network::Map& before, const network::Map& after) {
  for (size_t place = 0; place < after.enrolments.size(); ++place) {
    const bool was_out = place >= before.enrolments.size() || before.enrolments[place].has_left();
    if (was_out && !after.enrolments[place].has_left()) newcomers_[static_cast<NodeId>(place)].reset();
  }
  // The map that follows one signed with a stolen key may lack nodes that the statuses name.
  if (network::keeps_places(before, after)) return;
  nodes_.clear();
  unreported_.clear();
}

BacklogAges StatusBoard::ages(Instant last_deadline) const {
  BacklogAges all = unreported_;
  for (const auto& [from, watched] : nodes_) {
    for (const auto& [to, session] : watched.sessions) {
      if (session.has_backlog()) all[{from, to}] = session.ages(last_deadline);
    }
  }
  return all;
}

const WatchedNode* StatusBoard::last_heard(NodeId node) const {
  const auto found = nodes_.find(node);
  return found != nodes_.end() ? &found->second : nullptr;
}

const WatchedNode* StatusBoard::current(NodeId node, Instant now) const {
  const WatchedNode* watched = last_heard(node);
  return watched != nullptr && !watched->is_silent(now) ? watched : nullptr;
}

bool StatusBoard::is_starting(NodeId node, Instant now) const {
  const auto found = newcomers_.find(node);
  return found != newcomers_.end() && now - found->second.value_or(now) < kStartingTakes;
}

bool StatusBoard::excuses(NodeId relay, std::span<const protocol::LinkEvidence> evidence, Instant now) const {
  return is_starting(relay, now) && std::ranges::all_of(evidence, [](const protocol::LinkEvidence& link) {
           return link.fault == protocol::LinkFault::kDown || link.fault == protocol::LinkFault::kSilent;
         });
}

}  // namespace relaymesh::coordinator
