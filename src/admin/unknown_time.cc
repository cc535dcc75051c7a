#include "admin/unknown_time.h"

#include "network/table.h"

namespace relaymesh::admin {
namespace {

double seconds_in(TimeSpan time) { return std::chrono::duration<double>(length_of(time)).count(); }

}  // namespace

void UnknownTime::add_map(const network::Network& network) {
  std::map<NodeId, double> own_mbps;
  for (const network::Link& link : network.links()) {
    network::Link& most = links_.try_emplace({link.from, link.to}, link).first->second;
    most.capacity_mbps = std::max(most.capacity_mbps, link.capacity_mbps);
    most.price_per_gb = std::max(most.price_per_gb, link.price_per_gb);
    for (const NodeId end : {link.from, link.to}) {
      // Acknowledgements run against a one-way link.
      if (!network.is_relay(end) && (end == link.from || !network.find_link(link.to, link.from)))
        own_mbps[end] += link.capacity_mbps;
    }
  }
  for (const auto& [bank, mbps] : own_mbps) own_mbps_[bank] = std::max(own_mbps_[bank], mbps);
  for (const network::Session& session : network.sessions()) {
    peers_[session.from].insert(session.to);
    peers_[session.to].insert(session.from);
  }
}

UnknownTime::Bound UnknownTime::each_second(NodeId bank, const network::Link& link) const {
  const auto is_another_banks = [&](NodeId end) {
    return end != bank && own_mbps_.contains(end) && !(peers_.contains(bank) && peers_.at(bank).contains(end));
  };
  if (!has_lost_map_ && (is_another_banks(link.from) || is_another_banks(link.to))) return {};
  const double mbps = own_mbps_.contains(bank) ? std::min(own_mbps_.at(bank), link.capacity_mbps) : link.capacity_mbps;
  const double bytes = mbps * 1e6 / 8;
  return {bytes, bytes / 1e9 * link.price_per_gb};
}

double UnknownTime::add(NodeId bank, const Gap& gap) {
  const auto [rate, is_new] = dollars_a_second_.try_emplace(bank);
  if (is_new) {
    for (const auto& [ends, link] : links_) rate->second += each_second(bank, link).dollars;
  }
  for (node::Day day = node::day_of(gap.time.lower()); day < gap.time.upper(); day += std::chrono::days(1))
    seconds_[{day, bank}] += seconds_in(gap.time & whole_day(day));
  return entries_.emplace_back(Entry{bank, gap, rate->second * seconds_in(gap.time)}).most_dollars;
}

double UnknownTime::most_dollars() const {
  double dollars = 0;
  for (const Entry& entry : entries_) dollars += entry.most_dollars;
  return dollars;
}

UnknownTime::Bound UnknownTime::on_link(NodeId from, NodeId to, Period period) const {
  const auto link = links_.find({from, to});
  if (link == links_.end()) return {};
  Bound sum;
  for (auto at = seconds_.lower_bound({period.first, NodeId{}}); at != seconds_.end() && period.has(at->first.first);
       ++at) {
    const Bound rate = each_second(at->first.second, link->second);
    const double seconds = at->second;
    sum = {sum.bytes + rate.bytes * seconds, sum.dollars + rate.dollars * seconds};
  }
  return sum;
}

std::string UnknownTime::summary() const {
  double ordinary_dollars = 0;
  double ordinary_seconds = 0;
  for (const Entry& entry : entries_) {
    ordinary_dollars += entry.gap.is_ordinary() ? entry.most_dollars : 0;
    ordinary_seconds += entry.gap.is_ordinary() ? seconds_in(entry.gap.time) : 0;
  }
  return fmt::format(
      "time with no page could add ${:.4f} at most, of which ${:.4f} is for {:.0f} s of restarts and of counts that "
      "are yet to be posted. `bill --unknown` lists it",
      most_dollars(), ordinary_dollars, ordinary_seconds);
}

std::string UnknownTime::csv(const network::Network& newest) const {
  constexpr std::array kKinds{"no_page", "lost_page", "restart", "not_yet_posted"};
  network::TableWriter table({"bank", "member", "from", "until", "kind", "most_dollars"});
  for (const auto& [bank, gap, most_dollars] : entries_) {
    table.text(newest.node(bank).name).text(gap.member != 0 ? std::to_string(gap.member) : "");
    table.text(node::to_text(gap.time.lower())).text(node::to_text(gap.time.upper()));
    table.text(kKinds.at(static_cast<size_t>(gap.kind))).number(most_dollars, 6).end_row();
  }
  return table.csv();
}

}  // namespace relaymesh::admin
