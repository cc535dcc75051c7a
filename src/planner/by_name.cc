#include "planner/by_name.h"

#include <algorithm>

namespace relaymesh::planner {
namespace {

using network::Network;

/// From one network's places to those of the same nodes and links in another.
class Renumbering {
 public:
  Renumbering(const Network& from, const Network& to) : from_(from), to_(to) {
    for (const network::Node& node : from.nodes()) nodes_.push_back(to.find_node(node.name).value_or(NodeId{}));
  }

  NodeId operator()(NodeId node) const { return nodes_[index(node)]; }

  LinkId operator()(LinkId link) const {
    return link_id(to_, {(*this)(from_.link(link).from), (*this)(from_.link(link).to)});
  }

  Place operator()(const Place& place) const {
    return std::visit([&](auto id) { return Place((*this)(id)); }, place);
  }

  template <typename Id>
  std::set<Id> operator()(const std::set<Id>& ids) const {
    std::set<Id> moved;
    for (const Id id : ids) moved.insert((*this)(id));
    return moved;
  }

  /// Links or sessions, in the order of their new ends.
  template <typename Item>
  [[nodiscard]] std::vector<Item> sorted(std::vector<Item> items) const {
    for (Item& item : items) move_ends(item);
    std::ranges::sort(items, {}, [](const Item& item) { return std::pair(item.from, item.to); });
    return items;
  }

  AllocationOptions operator()(AllocationOptions options) const {
    options.conditions = {.closed_relays = (*this)(options.conditions.closed_relays),
                          .closed_links = (*this)(options.conditions.closed_links),
                          .draining_relays = (*this)(options.conditions.draining_relays)};
    return options;
  }

  Allocation operator()(Allocation allocation) const {
    std::vector<Verdict> verdicts(allocation.verdicts.size());
    std::shared_ptr<Load> unreserved;
    for (size_t at = 0; at < verdicts.size(); ++at) {
      const network::Session& session = from_.sessions()[at];
      Verdict& verdict = verdicts[to_.find_session((*this)(session.from), (*this)(session.to)) - to_.sessions().data()];
      verdict = std::move(allocation.verdicts[at]);
      if (verdict.slowed_by) verdict.slowed_by = (*this)(*verdict.slowed_by);
      if (verdict.advice) {
        move_advice(*verdict.advice, unreserved);
      } else {
        move_nodes(verdict.advice.error().cut);
        std::ranges::sort(verdict.advice.error().cut);
      }
    }
    allocation.verdicts = std::move(verdicts);
    return allocation;
  }

 private:
  void move_ends(auto& item) const {
    item.from = (*this)(item.from);
    item.to = (*this)(item.to);
  }

  void move_nodes(std::vector<NodeId>& nodes) const {
    for (NodeId& node : nodes) node = (*this)(node);
  }

  /// All sessions share one list of what is `unreserved`, which the first of them makes.
  void move_advice(Advice& advice, std::shared_ptr<Load>& unreserved) const {
    move_ends(advice);
    for (Plan& plan : advice.plans) {
      for (PlanLink& link : plan.links) move_ends(link);
      for (Stripe& stripe : plan.stripes) move_nodes(stripe.route);
    }
    if (advice.unreserved && !unreserved) {
      unreserved = std::make_shared<Load>();
      for (const auto& [place, mbps] : *advice.unreserved) unreserved->emplace((*this)(place), mbps);
    }
    advice.unreserved = unreserved;
  }

  const Network& from_;
  const Network& to_;
  std::vector<NodeId> nodes_;
};

Network in_name_order(const Network& network) {
  std::vector<network::Node> nodes = network.nodes();
  std::ranges::sort(nodes, {}, &network::Node::name);
  const Network bare(nodes, {}, {});
  const Renumbering renumbering(network, bare);
  std::vector<network::Contract> contracts = network.contracts();
  std::ranges::sort(contracts, {}, &network::Contract::carrier);
  return {std::move(nodes), renumbering.sorted(network.links()), renumbering.sorted(network.sessions()),
          std::move(contracts)};
}

}  // namespace

Allocation allocate_by_name(const Network& network, const AllocationOptions& options) {
  const Network ordered = in_name_order(network);
  const Renumbering there(network, ordered);
  const Renumbering back(ordered, network);
  AllocationOptions moved = there(options);
  if (options.on_stripes) moved.on_stripes = [&](const Allocation& stripes) { options.on_stripes(back(stripes)); };
  return back(allocate(ordered, moved));
}

std::optional<FirstSlowing> first_slowing_by_name(const Network& network, const AllocationOptions& options) {
  const Network ordered = in_name_order(network);
  std::optional<FirstSlowing> first = first_slowing(ordered, Renumbering(network, ordered)(options));
  if (first && first->place) first->place = Renumbering(ordered, network)(*first->place);
  return first;
}

}  // namespace relaymesh::planner
