#include "lab/fault.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

namespace relaymesh::lab {
namespace {

constexpr std::array<std::string_view, 9> kActionNames{"kill", "wipe", "start",     "pause", "resume",
                                                       "cut",  "heal", "misbehave", "behave"};
constexpr std::string_view kCarrierPrefix = "carrier:";
constexpr std::string_view kSitePrefix = "site:";
constexpr std::string_view kThinnestCutPrefix = "thinnest-cut:";

std::string lower_case(std::string_view text) { return boost::to_lower_copy(std::string(text)); }

Result<Action> parse_action(std::string_view text) {
  const auto* found = std::ranges::find(kActionNames, lower_case(text));
  if (found == kActionNames.end()) return fail("unknown action {:?}: use {}", text, fmt::join(kActionNames, ", "));
  return static_cast<Action>(found - kActionNames.begin());
}

Result<std::pair<NodeId, NodeId>> parse_ends(const network::Network& network, std::string_view text) {
  for (size_t at = text.find('>'); at != std::string_view::npos; at = text.find('>', at + 1)) {
    const auto from = network.find_node(text.substr(0, at));
    const auto to = network.find_node(text.substr(at + 1));
    if (from && to) return std::pair{*from, *to};
  }
  return fail(
      "unknown target {:?}: name a node of nodes.csv, coordinator, A>B, carrier:NAME or thinnest-cut:FROM>TO, or with "
      "--members, BANK.NUMBER, site:BANK:NUMBER or etcd",
      text);
}

Result<Target> relays_of(const network::Network& network, std::string_view carrier) {
  std::vector<NodeId> relays;
  for (size_t i = 0; i < network.nodes().size(); ++i) {
    const auto id = static_cast<NodeId>(i);
    if (network.is_relay(id) && network.node(id).carrier == carrier) relays.push_back(id);
  }
  if (relays.empty()) return fail("no relay in nodes.csv has the carrier {:?}", carrier);
  return relays;
}

std::optional<NodeId> find_member(const network::Network& network, std::string_view text, uint32_t members) {
  const auto bank = network.find_node(text.substr(0, text.rfind('.')));
  for (uint32_t member = 1; bank && !network.is_relay(*bank) && member <= members; ++member) {
    if (text == fmt::format("{}.{}", network.node(*bank).name, member))
      return slots_of(network, *bank, members)[member - 1];
  }
  return std::nullopt;
}

/// From `BANK:NUMBER`.
Result<Target> members_in(const network::Network& network, std::string_view site, uint32_t members,
                          const Sites& sites) {
  const size_t colon = site.rfind(':');
  const auto bank = network.find_node(site.substr(0, colon));
  std::vector<NodeId> slots;
  for (uint32_t member = 1; bank && !network.is_relay(*bank) && sites.count != 0 && member <= members; ++member) {
    if (site.substr(colon + 1) == std::to_string(sites.site_of(member)))
      slots.push_back(slots_of(network, *bank, members)[member - 1]);
  }
  if (slots.empty()) return fail("no member is in the site {:?}: write site:BANK:NUMBER, with --sites", site);
  return slots;
}

Result<Target> parse_target(const network::Network& network, std::string_view text, uint32_t members,
                            const Sites& sites) {
  if (text == kCoordinatorName) return std::vector{coordinator_slot(network)};
  if (const auto node = network.find_node(text)) return slots_of(network, *node, members);
  if (const auto member = find_member(network, text, members)) return std::vector{*member};
  if (text == kEtcdName && members != 0) return std::vector{etcd_slot(network)};
  if (text.starts_with(kSitePrefix)) return members_in(network, text.substr(kSitePrefix.size()), members, sites);
  if (text.starts_with(kCarrierPrefix)) return relays_of(network, text.substr(kCarrierPrefix.size()));
  const bool of_session = text.starts_with(kThinnestCutPrefix);
  if (of_session) text.remove_prefix(kThinnestCutPrefix.size());
  RM_ASSIGN(const auto ends, parse_ends(network, text));
  if (of_session) {
    if (const auto session = find_session(network, ends.first, ends.second)) return ThinnestCutOf{*session};
    return fail("sessions.csv has no session {:?}", text);
  }
  if (const auto link = network.find_link(ends.first, ends.second)) return *link;
  return fail("links.csv has no link {:?}", text);
}

}  // namespace

std::optional<SessionIndex> find_session(const network::Network& network, NodeId from, NodeId to) {
  const network::Session* session = network.find_session(from, to);
  if (session == nullptr) return std::nullopt;
  return static_cast<SessionIndex>(session - network.sessions().data());
}

std::optional<Action> remedy(Action action) {
  switch (action) {
    case Action::kKill:
    case Action::kWipe:
      return Action::kStart;
    case Action::kPause:
      return Action::kResume;
    case Action::kCut:
      return Action::kHeal;
    case Action::kMisbehave:
      return Action::kBehave;
    default:
      return std::nullopt;
  }
}

std::string_view Fault::name() const {
  return misbehaviour ? adversary::name(*misbehaviour) : kActionNames[static_cast<size_t>(action)];
}

Result<Fault> parse_fault(const network::Network& network, std::string_view action, std::string_view target,
                          std::string_view argument, uint32_t members, const Sites& sites) {
  Fault fault;
  RM_ASSIGN(fault.action, parse_action(action));
  RM_ASSIGN(fault.target, parse_target(network, target, members, sites));
  if (std::holds_alternative<LinkId>(fault.target) && fault.action < Action::kCut) {
    return fail("a link has no process to {}: use cut, heal, misbehave or behave", fault.name());
  }
  if (fault.action != Action::kMisbehave) {
    if (!argument.empty()) return fail("{} takes no argument, but was given {:?}", fault.name(), argument);
    return fault;
  }
  if (target == kCoordinatorName || (target == kEtcdName && members != 0)) {
    return fail("{} has no links to misbehave on: kill, pause or cut it",
                target == kEtcdName ? target : "the coordinator");
  }
  fault.misbehaviour = adversary::parse_misbehaviour(lower_case(argument));
  if (!fault.misbehaviour) {
    return fail("unknown misbehaviour {:?}: use {}", argument, fmt::join(adversary::kAllMisbehaviourNames, ", "));
  }
  const auto* nodes = std::get_if<std::vector<NodeId>>(&fault.target);
  if (adversary::is_of_a_bank(*fault.misbehaviour) &&
      (nodes == nullptr || (network.has(nodes->front()) && network.is_relay(nodes->front())))) {
    return fail("only a bank can {}, and {:?} is none", fault.name(), target);
  }
  return fault;
}

}  // namespace relaymesh::lab
