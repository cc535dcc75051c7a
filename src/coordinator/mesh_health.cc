#include "coordinator/mesh_health.h"

namespace relaymesh::coordinator {
namespace {

using protocol::LinkFault;

constexpr size_t kLeastAccusers = 2;
/// A node that has just started has not had time to connect.
constexpr Duration kConnectsWithin = 3s;

/// How many of a node's neighbours reach it, and how many do not.
struct Reach {
  size_t up = 0;
  size_t down = 0;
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
      hear_links(id, watched->status);
      hear_blame(id, watched->status.health);
    }
    for (size_t place = 0; place < reach_.size(); ++place)
      health_.states.push_back(state_of(static_cast<NodeId>(place)));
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

  void hear_links(NodeId self, const node::NodeStatus& status) {
    std::set<NodeId> heard;
    for (const node::LinkStatus& link : status.links) {
      if (!map_.network.link_between(self, link.neighbour) || !heard.insert(link.neighbour).second) continue;
      if (link.up) {
        ++reach_[index(link.neighbour)].up;
        if (link.differs_from_map) health_.differing_links[{self, link.neighbour}] = &link;
      } else if (status.uptime >= kConnectsWithin) {
        ++reach_[index(link.neighbour)].down;
        note_failing(self, link.neighbour, LinkFault::kDown, self);
      }
    }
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
    if (reports) return NodeState::kUp;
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
