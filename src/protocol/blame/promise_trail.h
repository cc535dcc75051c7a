#pragma once

#include "protocol/blame/link_record.h"
#include "protocol/blame/verdict.h"

namespace relaymesh::protocol {

/// Finds, from the traces of one recoded generation, where its promises of top-ups began. Every honest relay passes a
/// promise on, so most links that carry one are not at fault. A hop that lies can only point to its own links.
class PromiseTrail {
 public:
  explicit PromiseTrail(const wire::Plan& plan) {
    for (const wire::Edge& edge : plan.edges) links_[{plan.vertices[edge.from], plan.vertices[edge.to]}];
  }

  void add(const wire::Route& route, std::span<const Verdict> verdicts) {
    for (size_t hop = 0; hop < verdicts.size(); ++hop) {
      Promise& known = links_[{route[hop], route[hop + 1]}];
      known = std::max(known, verdicts[hop].promise);
    }
  }

  /// As far as the traces so far show.
  [[nodiscard]] LinkSet sources() const {
    std::set<NodeId> excused;
    std::set<NodeId> promising;
    for (const auto& [link, promise] : links_) {
      if (promise != Promise::kNone) excused.insert(link.to);
      if (promise == Promise::kMade) promising.insert(link.from);
    }
    LinkSet found;
    for (const auto& [link, promise] : links_) {
      const bool leads_to_one = promise == Promise::kMade || (promise == Promise::kLate && promising.contains(link.to));
      if (promise == Promise::kDenied || (leads_to_one && !excused.contains(link.from))) found.insert(link);
    }
    return found;
  }

 private:
  std::map<LinkEnds, Promise> links_;
};

}  // namespace relaymesh::protocol
