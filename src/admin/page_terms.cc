#include "admin/page_terms.h"

#include "planner/billing.h"

namespace relaymesh::admin {
namespace {

/// No count is believed that would keep a link busy for a whole day at twice its capacity, or at this.
constexpr double kLeastCapacityMbps = 1e4;

/// A page's own lines are flat, so adding to them out of order takes time with the square of their number.
using LineSums = std::map<node::BilledLink, node::ByteCounts>;

void set_lines(node::LedgerPage& page, const LineSums& lines) {
  page.lines.clear();
  page.lines.insert(boost::container::ordered_unique_range, lines.begin(), lines.end());
}

void add(node::ByteCounts& sum, const node::ByteCounts& more) {
  sum = {sum.bytes + more.bytes, sum.rejected_bytes + more.rejected_bytes, sum.ip_bytes + more.ip_bytes};
}

}  // namespace

bool is_stranger(const node::LedgerPage& page, NodeId place, const network::Network& network) {
  const auto name = page.names.find(place);
  return !network.has(place) ||
         (name != page.names.end() && name->second != node::fingerprint_of_name(network.node(place).name));
}

uint64_t forget_peers(node::LedgerPage& page, const std::function<bool(NodeId)>& is_unknown) {
  LineSums lines;
  for (const auto& [link, counts] : page.lines) {
    node::BilledLink known = link;
    if (known.peer && is_unknown(*known.peer)) known.peer.reset();
    add(lines[known], counts);
  }
  set_lines(page, lines);
  const auto is_of_unknown = [&](const auto& entry) { return is_unknown(entry.first); };
  uint64_t payload = 0;
  for (const auto& entry : page.payload_bytes) payload += is_of_unknown(entry) ? entry.second : 0;
  std::erase_if(page.payload_bytes, is_of_unknown);
  node::LastHeard& heard = page.last_heard;
  for (auto* times : {&heard.peers, &heard.runs, &heard.in_the_day, &heard.senders})
    std::erase_if(*times, is_of_unknown);
  std::erase_if(heard.earlier_runs, is_of_unknown);
  return payload;
}

uint64_t forget_strangers(node::LedgerPage& page, const network::Network& network) {
  const auto is_unknown = [&](NodeId place) { return is_stranger(page, place, network); };
  uint64_t left_out = 0;
  for (const auto& line : std::exchange(page.lines, {})) {
    if (is_unknown(line.first.from) || is_unknown(line.first.to)) {
      left_out += line.second.bytes;
    } else {
      page.lines.insert(page.lines.end(), line);
    }
  }
  forget_peers(page, is_unknown);
  return left_out;
}

Status reprice(node::LedgerPage& page, NodeId bank, const network::Network& newest, const network::Map* map) {
  const network::Network& network = map != nullptr ? map->network : newest;
  if (!network.has(bank) || network.is_relay(bank)) return fail("it names a map that does not have its bank");
  LineSums lines;
  for (const auto& [claimed, counts] : page.lines) {
    if (!network.has(std::max({claimed.from, claimed.to, claimed.peer.value_or(NodeId{})}))) {
      return fail("it names a node that is not in the map");
    }
    const std::optional<LinkId> id = network.link_between(claimed.from, claimed.to);
    const network::Link link = id ? network.link(*id) : network::Link{claimed.from, claimed.to};
    node::BilledLink terms = claimed;
    if (map != nullptr) terms = {link.from, link.to, link.price_per_gb, carrier_of(network, link), claimed.peer};
    const double most_bytes = 2 * std::max(link.capacity_mbps, kLeastCapacityMbps) * planner::kGbPerHourPerMbps * 24e9;
    node::ByteCounts& sum = lines[terms];
    const auto too_many = [&](uint64_t before, uint64_t more) {
      return static_cast<double>(before) + static_cast<double>(more) > std::min(most_bytes, 1e18);
    };
    if (too_many(sum.bytes, counts.bytes) || too_many(sum.ip_bytes, counts.ip_bytes) ||
        counts.rejected_bytes > counts.bytes) {
      return fail("it counts more than {}>{} could carry", network.node(link.from).name, network.node(link.to).name);
    }
    add(sum, counts);
  }
  if (!page.payload_bytes.empty() && !network.has(page.payload_bytes.rbegin()->first)) {
    return fail("it names a node that is not in the map");
  }
  set_lines(page, lines);
  return {};
}

}  // namespace relaymesh::admin
