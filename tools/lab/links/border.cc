#include "lab/links/border.h"

namespace relaymesh::lab {

Border::Border(const network::Network& network, Witness& witness)
    : network_(network),
      witness_(witness),
      has_policies_(!std::ranges::all_of(network.sessions(), &network::Policy::empty, &network::Session::policy)) {}

std::vector<SessionIndex> Border::sessions_between(NodeId bank, std::optional<NodeId> node) const {
  std::vector<SessionIndex> found;
  if (node && !network_.has(*node)) return found;
  for (SessionIndex place = 0; place < network_.sessions().size(); ++place) {
    const network::Session& session = network_.sessions()[place];
    if (session.from != bank) continue;
    if (!node || (network_.is_relay(*node) ? session.policy.allows(network_.node(*node)) : session.to == *node))
      found.push_back(place);
  }
  return found;
}

void Border::check(const wire::Plan& plan, NodeId neighbour) {
  if (has_policies_) check(sessions_between(plan.vertices.front(), plan.vertices.back()), neighbour, "a plan");
}

void Border::check(const wire::Frame& frame, NodeId neighbour) {
  if (!has_policies_) return;
  const std::optional<wire::ParsedFrame> parsed = wire::parse_frame(wire::join(frame));
  if (!parsed) return;
  if (const auto* plan = std::get_if<wire::SignedPlan>(&*parsed)) return check(plan->plan, neighbour);
  if (const auto* reply = std::get_if<wire::TraceReply>(&*parsed))
    return check(sessions_between(reply->origin, std::nullopt), neighbour, "the reply to a trace");
  const auto* envelope = std::get_if<wire::Envelope>(&*parsed);
  if (envelope == nullptr) return;
  std::vector<SessionIndex> owners = sessions_between(envelope->route.front(), envelope->route.back());
  const std::vector<SessionIndex> backward = sessions_between(envelope->route.back(), envelope->route.front());
  if (envelope->cargo == wire::Cargo::kNews) return check(backward, neighbour, "link state", envelope->route.front());
  if (envelope->cargo != wire::Cargo::kMessage) return check(owners, neighbour, "a trace or a watch");
  // It is sealed, so it may be the sender's of one session or the receiver's of the other.
  owners.insert(owners.end(), backward.begin(), backward.end());
  check(owners, neighbour, "a message");
}

void Border::check(const std::vector<SessionIndex>& owners, NodeId neighbour, std::string_view what,
                   std::optional<NodeId> reporter) {
  if (owners.empty() || !network_.has(neighbour) || !network_.is_relay(neighbour)) return;
  const auto may_use = [&](SessionIndex owner) {
    return network_.sessions()[owner].policy.allows(network_.node(neighbour));
  };
  if (std::ranges::any_of(owners, may_use) || !noted_.emplace(owners.front(), neighbour, reporter).second) return;
  witness_.notes().trespasses.push_back({owners.front(), neighbour, std::string(what), reporter});
}

}  // namespace relaymesh::lab
