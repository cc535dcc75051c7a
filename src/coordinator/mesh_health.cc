#include "coordinator/mesh_health.h"

namespace relaymesh::coordinator {
namespace {

using protocol::LinkFault;

constexpr size_t kLeastAccusers = 2;
/// A node that has just started has not had time to connect.
constexpr Duration kConnectsWithin = 3s;
/// Once one node has reported the loss of a neighbour, the others that run do so within this time.
constexpr Duration kNoticesWithin = 4s;

/// How many of a node's neighbours reach it, and how many do not.
struct Reach {
  size_t up = 0;
  size_t down = 0;
  /// Of those, how many reach some other node. One that is cut off itself says nothing of its neighbours.
  size_t down_for_the_connected = 0;
  /// Those that lost it after its own last report, and so long ago that it should have reported the loss.
  std::vector<NodeId> unanswered;
  /// When it or a neighbour last said that it runs, and when the last neighbour lost it.
  Instant seen = Instant::min();
  Instant missed = Instant::min();
};

/// A node with one link cannot be told from its neighbour in this way.
bool reaches_nobody(const WatchedNode& watched) {
  return watched.status.links.size() > 1 && std::ranges::none_of(watched.status.links, &node::LinkStatus::up);
}

class Assessor {
 public:
  Assessor(const network::Map& map, const StatusBoard& board, Instant now)
      : map_(map), board_(board), now_(now), reach_(map.enrolments.size()) {}

  MeshHealth run() && {
    for (size_t place = 0; place < reach_.size(); ++place) {
      const auto id = static_cast<NodeId>(place);
      const WatchedNode* watched = board_.current(id, now_);
      if (watched == nullptr || map_.enrolment(id).keys.empty()) continue;
      hear_links(id, *watched);
      if (!reaches_nobody(*watched)) hear_blame(id, watched->status.health);
    }
    for (size_t place = 0; place < reach_.size(); ++place)
      health_.states.push_back(state_of(static_cast<NodeId>(place)));
    spread_doubt();
    for (size_t place = 0; place < reach_.size(); ++place) {
      const auto id = static_cast<NodeId>(place);
      const WatchedNode* watched = board_.current(id, now_);
      if (health_.state(id) == NodeState::kDown && watched != nullptr && !watched->is_overdue(now_) &&
          reaches_nobody(*watched))
        health_.cut_off.insert(id);
      if (health_.state(id) == NodeState::kUnknown && reach_[place].up == 0 && reach_[place].down > 1)
        health_.unreached.insert(id);
    }
    const auto is_absent = [&](NodeId id) {
      return health_.state(id) == NodeState::kStarting || map_.enrolment(id).keys.empty();
    };
    std::erase_if(health_.failing_links,
                  [&](const auto& link) { return is_absent(link.first.first) || is_absent(link.first.second); });
    for (auto& [relay, accused] : accused_) {
      if (!has_a_case(relay, accused)) continue;
      (accused.banks.size() >= kLeastAccusers ? health_.suspects : health_.unconfirmed)[relay] = std::move(accused);
    }
    return std::move(health_);
  }

 private:
  void note_failing(NodeId from, NodeId to, LinkFault fault, NodeId reporter) {
    const std::optional<LinkId> id = map_.network.link_between(from, to);
    if (!id) return;
    FailingLink& link = health_.failing_links[{map_.network.link(*id).from, map_.network.link(*id).to}];
    link.faults.insert(fault);
    link.reporters.insert(reporter);
  }

  void hear_links(NodeId self, const WatchedNode& watched) {
    const auto see = [&](NodeId id) { reach_[index(id)].seen = std::max(reach_[index(id)].seen, watched.heard); };
    see(self);
    const node::NodeStatus& status = watched.status;
    const bool is_connected = !reaches_nobody(watched);
    std::set<NodeId> heard;
    for (const node::LinkStatus& link : status.links) {
      if (!map_.network.link_between(self, link.neighbour) || !heard.insert(link.neighbour).second) continue;
      if (link.up) {
        if (!watched.is_overdue(now_)) ++reach_[index(link.neighbour)].up;
        see(link.neighbour);
        if (link.differs_from_map) health_.differing_links[{self, link.neighbour}] = &link;
      } else if (status.uptime >= kConnectsWithin) {
        ++reach_[index(link.neighbour)].down;
        if (is_connected) ++reach_[index(link.neighbour)].down_for_the_connected;
        note_failing(self, link.neighbour, LinkFault::kDown, self);
        if (const auto lost = watched.lost.find(link.neighbour); lost != watched.lost.end())
          note_missed(link.neighbour, self, lost->second);
      }
    }
  }

  void note_missed(NodeId id, NodeId witness, Instant since) {
    const WatchedNode* watched = board_.last_heard(id);
    // It has outlived a link whose loss it reports, whichever end spoke first.
    if (watched != nullptr && watched->lost.contains(witness)) return;
    Reach& reach = reach_[index(id)];
    reach.missed = std::max(reach.missed, since);
    if (watched != nullptr && watched->heard < since && since <= now_ - kNoticesWithin)
      reach.unanswered.push_back(witness);
  }

  /// Nobody misses a node whose neighbours all died with it. But it would have missed them.
  void spread_doubt() {
    std::vector<std::pair<NodeId, Instant>> missed;
    for (size_t place = 0; place < reach_.size(); ++place) {
      const Reach& reach = reach_[place];
      if (reach.seen < reach.missed && reach.missed <= now_ - kNoticesWithin)
        missed.emplace_back(static_cast<NodeId>(place), reach.missed);
    }
    while (!missed.empty()) {
      const auto [id, since] = missed.back();
      missed.pop_back();
      for (const NodeId neighbour : map_.network.neighbours(id)) {
        if (health_.state(neighbour) != NodeState::kUp || reach_[index(neighbour)].seen >= since ||
            !says_it_reaches(neighbour, id)) {
          continue;
        }
        health_.states[index(neighbour)] = NodeState::kUnknown;
        missed.emplace_back(neighbour, since);
      }
    }
  }

  [[nodiscard]] bool says_it_reaches(NodeId self, NodeId neighbour) const {
    return std::ranges::any_of(board_.last_heard(self)->status.links,
                               [&](const node::LinkStatus& link) { return link.neighbour == neighbour && link.up; });
  }

  void hear_blame(NodeId bank, const protocol::HealthReport& report) {
    for (const protocol::LinkEvidence& link : report.failing_links) {
      if (link.fault != LinkFault::kSlow) note_failing(link.from, link.to, link.fault, bank);
    }
    for (const protocol::Suspect& suspect : report.suspects) {
      if (!map_.network.is_relay(suspect.relay) || map_.enrolment(suspect.relay).keys.empty() ||
          board_.excuses(suspect.relay, suspect.evidence, now_)) {
        continue;
      }
      Accused& accused = accused_[suspect.relay];
      accused.banks.insert(bank);
      for (const protocol::LinkEvidence& link : suspect.evidence) {
        if (!map_.network.link_between(link.from, link.to)) continue;
        Duration& age = accused.evidence.try_emplace({link.from, link.to, link.fault}, link.age).first->second;
        age = std::min(age, link.age);
      }
    }
  }

  /// A bank cannot tell a relay that says its neighbours are down from one whose neighbours are. Here that is known.
  /// So those outages are taken out of the evidence, and one more outage alone makes no case.
  bool has_a_case(NodeId relay, Accused& accused) const {
    if (health_.state(relay) == NodeState::kDown) return true;
    const auto is_outage = [](LinkFault fault) { return fault == LinkFault::kDown || fault == LinkFault::kSilent; };
    const size_t explained = std::erase_if(accused.evidence, [&](const auto& entry) {
      const auto& [from, to, fault] = entry.first;
      return is_outage(fault) && health_.state(from == relay ? to : from) == NodeState::kDown;
    });
    std::set<NodeId> neighbours;
    for (const auto& [link, age] : accused.evidence) {
      const auto& [from, to, fault] = link;
      if (!is_outage(fault)) return true;
      neighbours.insert(from == relay ? to : from);
    }
    return explained == 0 || neighbours.size() > 1;
  }

  [[nodiscard]] NodeState state_of(NodeId id) const {
    const network::Enrolment& enrolment = map_.enrolment(id);
    if (enrolment.keys.empty()) return enrolment.has_left() ? NodeState::kLeft : NodeState::kRevoked;
    const Reach& reach = reach_[index(id)];
    const bool reports = board_.current(id, now_) != nullptr;
    if (reach.up == 0 && !reports && board_.is_starting(id, now_)) return NodeState::kStarting;
    if (!reports) {
      if (reach.down_for_the_connected > reach.up) return NodeState::kDown;
      if (reach.up > 0) return NodeState::kSilent;
      const bool has_had_time =
          board_.last_heard(id) != nullptr || now_ - board_.started() >= StatusBoard::kRelaySilentAfter;
      return reach.down > 0 && has_had_time ? NodeState::kDown : NodeState::kUnknown;
    }
    // One neighbour's word alone does not outweigh the node's own.
    const bool is_unreached = reach.up == 0 || reaches_nobody(*board_.last_heard(id));
    if (is_unreached && reach.down_for_the_connected > 1) return NodeState::kDown;
    if (reach.seen >= reach.missed) return NodeState::kUp;
    // All that speaks for it is older than its loss, and may come from nodes that died with it.
    // A witness that others have lost may be the one that failed.
    const auto is_sound = [&](NodeId witness) { return reach_[index(witness)].down == 0; };
    const bool is_down =
        std::ranges::count_if(reach.unanswered, is_sound) > 1 || board_.last_heard(id)->is_overdue(now_);
    return is_down ? NodeState::kDown : NodeState::kUnknown;
  }

  const network::Map& map_;
  const StatusBoard& board_;
  Instant now_;
  std::vector<Reach> reach_;
  std::map<NodeId, Accused> accused_;
  MeshHealth health_;
};

}  // namespace

std::optional<Ends> MeshHealth::link_to_blame(const network::Network& network, NodeId relay, NodeId from,
                                              NodeId to) const {
  if (has_failed(relay)) return std::nullopt;
  for (const Ends& ends : {Ends{from, relay}, Ends{relay, to}}) {
    const auto link = failing_links.find(ends);
    if (link != failing_links.end() && link->second.faults.contains(LinkFault::kDown)) return ends;
  }
  // A sender finds its uplinks silent a moment before they count as down.
  const auto fails = [&](LinkId uplink) { return failing_links.contains({from, network.link(uplink).to}); };
  if (network.find_link(from, relay) && std::ranges::all_of(network.links_from(from), fails)) return Ends{from, relay};
  return std::nullopt;
}

MeshHealth assess(const network::Map& map, const StatusBoard& board, Instant now) {
  return Assessor(map, board, now).run();
}

}  // namespace relaymesh::coordinator
