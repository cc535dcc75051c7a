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
  /// Of those, how many have lost it since its own last report.
  size_t newly_down = 0;
  /// When it or a neighbour last said that it runs, and when the last neighbour lost it.
  Instant seen = Instant::min();
  Instant missed = Instant::min();
};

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
      hear_blame(id, watched->status.health);
    }
    for (size_t place = 0; place < reach_.size(); ++place)
      health_.states.push_back(state_of(static_cast<NodeId>(place)));
    spread_doubt();
    const auto is_absent = [&](NodeId id) {
      return health_.state(id) == NodeState::kStarting || map_.enrolment(id).keys.empty();
    };
    std::erase_if(health_.failing_links,
                  [&](const auto& link) { return is_absent(link.first.first) || is_absent(link.first.second); });
    for (auto& [relay, accused] : accused_) {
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
    std::set<NodeId> heard;
    for (const node::LinkStatus& link : status.links) {
      if (!map_.network.link_between(self, link.neighbour) || !heard.insert(link.neighbour).second) continue;
      if (link.up) {
        if (!watched.is_overdue(now_)) ++reach_[index(link.neighbour)].up;
        see(link.neighbour);
        if (link.differs_from_map) health_.differing_links[{self, link.neighbour}] = &link;
      } else if (status.uptime >= kConnectsWithin) {
        ++reach_[index(link.neighbour)].down;
        note_failing(self, link.neighbour, LinkFault::kDown, self);
        if (const auto lost = watched.lost.find(link.neighbour); lost != watched.lost.end())
          note_missed(link.neighbour, lost->second);
      }
    }
  }

  void note_missed(NodeId id, Instant since) {
    Reach& reach = reach_[index(id)];
    reach.missed = std::max(reach.missed, since);
    if (const WatchedNode* watched = board_.last_heard(id); watched != nullptr && watched->heard < since)
      ++reach.newly_down;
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

  [[nodiscard]] NodeState state_of(NodeId id) const {
    const network::Enrolment& enrolment = map_.enrolment(id);
    if (enrolment.keys.empty()) return enrolment.has_left() ? NodeState::kLeft : NodeState::kRevoked;
    const Reach& reach = reach_[index(id)];
    const bool reports = board_.current(id, now_) != nullptr;
    if (reach.up == 0 && !reports && board_.is_starting(id, now_)) return NodeState::kStarting;
    // One neighbour's word alone does not outweigh the node's own.
    if (reports ? reach.up == 0 && reach.down > 1 : reach.down > reach.up) return NodeState::kDown;
    if (reports && reach.seen >= reach.missed) return NodeState::kUp;
    // All that speaks for it is older than its loss, and may come from nodes that died with it.
    if (reports)
      return reach.newly_down > 1 || board_.last_heard(id)->is_overdue(now_) ? NodeState::kDown : NodeState::kUnknown;
    return reach.up > 0 ? NodeState::kSilent : NodeState::kUnknown;
  }

  const network::Map& map_;
  const StatusBoard& board_;
  Instant now_;
  std::vector<Reach> reach_;
  std::map<NodeId, Accused> accused_;
  MeshHealth health_;
};

}  // namespace

MeshHealth assess(const network::Map& map, const StatusBoard& board, Instant now) {
  return Assessor(map, board, now).run();
}

}  // namespace relaymesh::coordinator
