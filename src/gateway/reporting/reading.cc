#include "gateway/reporting/reading.h"

namespace relaymesh::node {
namespace {

template <typename Item>
void append_all(std::vector<Item>& own, std::vector<Item>& others) {
  std::ranges::move(others, std::back_inserter(own));
}

void add_evidence(std::vector<protocol::LinkEvidence>& own, const std::vector<protocol::LinkEvidence>& others) {
  std::set<std::pair<NodeId, NodeId>> known;
  for (const protocol::LinkEvidence& link : own) known.emplace(link.from, link.to);
  std::ranges::copy_if(others, std::back_inserter(own), [&](const auto& link) {
    return !known.contains({link.from, link.to});
  });
}

}  // namespace

void add(protocol::HealthReport& health, protocol::HealthReport other) {
  add_evidence(health.failing_links, other.failing_links);
  for (protocol::Suspect& suspect : other.suspects) {
    const auto same = std::ranges::find(health.suspects, suspect.relay, &protocol::Suspect::relay);
    same != health.suspects.end() ? add_evidence(same->evidence, suspect.evidence)
                                  : health.suspects.push_back(std::move(suspect));
  }
}

void Reading::add(Reading other) {
  append_all(backlogs, other.backlogs);
  append_all(sessions, other.sessions);
  node::add(health, std::move(other.health));
  append_all(usage, other.usage);
  append_all(inbound, other.inbound);
  append_all(stores.inboxes, other.stores.inboxes);
  if (!stores.stores_nothing && !other.stores.problem.empty()) stores.problem = std::move(other.stores.problem);
  stores.stores_nothing |= other.stores.stores_nothing;
  full_spools.merge(other.full_spools);
  lapses.merge(other.lapses);
}

}  // namespace relaymesh::node
