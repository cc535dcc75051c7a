#include "admin/bill.h"

#include <fmt/format.h>

#include "network/table.h"
#include "planner/billing.h"

namespace relaymesh::admin {
namespace {

Amount at_price(uint64_t bytes, double price_per_gb) {
  return {bytes, static_cast<double>(bytes) / 1e9 * price_per_gb};
}

void write(network::TableWriter& table, const Amount& amount) {
  table.whole_number(amount.bytes).number(amount.dollars, kDollarDecimals);
}

const BillKey& column_names() {
  static const BillKey names{"day", "carrier", "from", "to", "bank", "peer"};
  return names;
}

}  // namespace

Amount& Amount::operator+=(const Amount& other) {
  bytes += other.bytes;
  dollars += other.dollars;
  return *this;
}

Charge& Charge::operator+=(const Charge& other) {
  for (const auto part :
       {&Charge::sent, &Charge::rejected, &Charge::unverified, &Charge::on_the_wire, &Charge::unverified_on_the_wire,
        &Charge::of_unknown_payload, &Charge::three_copies, &Charge::compressed_away}) {
    this->*part += other.*part;
  }
  payload_bytes += other.payload_bytes;
  return *this;
}

std::optional<BillKey> Bill::key_of(const CheckedPage& checked, const node::BilledLink& link) const {
  // An earlier release signed names as they were pasted.
  const std::string carrier = network::with_plain_spaces(link.carrier);
  if (carrier_ && carrier != *carrier_) return std::nullopt;
  const auto name = [&](bool shown, NodeId node) { return shown ? map_.network.node(node).name : ""; };
  return BillKey{grouping_.day ? node::to_text(checked.page.day) : "",
                 grouping_.carrier ? carrier : "",
                 name(grouping_.link, link.from),
                 name(grouping_.link, link.to),
                 name(grouping_.bank, checked.bank),
                 name(grouping_.peer && link.peer, link.peer.value_or(NodeId{}))};
}

void Bill::add(const CheckedPage& checked) {
  for (const auto& [link, counts] : checked.page.lines) {
    const std::optional<BillKey> key = key_of(checked, link);
    if (!key) continue;
    const Amount on_the_wire = at_price(std::max(counts.bytes, counts.ip_bytes), link.price_per_gb);
    rows_[*key] += {.sent = at_price(counts.bytes, link.price_per_gb),
                    .rejected = at_price(counts.rejected_bytes, link.price_per_gb),
                    .unverified = at_price(checked.verified ? 0 : counts.bytes, link.price_per_gb),
                    .on_the_wire = on_the_wire,
                    .unverified_on_the_wire = checked.verified ? Amount() : on_the_wire,
                    .of_unknown_payload = !link.peer && !checked.verified ? on_the_wire : Amount()};
  }
}

const std::optional<planner::Plan>& Bill::three_copies(const network::Map& map, NodeId from, NodeId to) {
  const auto [entry, fresh] = copies_.try_emplace({map.version, from, to});
  if (fresh && from != to && !map.network.is_relay(to)) {
    const auto graph = graphs_.try_emplace(map.version, map.network, planner::conditions_of(map)).first;
    const network::Session* session = map.network.find_session(from, to);
    entry->second = planner::full_copies(graph->second, session != nullptr ? *session : network::Session{from, to}, 3);
  }
  return entry->second;
}

Status Bill::check_carrier() const {
  std::set<std::string> carriers;
  for (const network::Node& node : map_.network.nodes()) carriers.insert(network::with_plain_spaces(node.carrier));
  if (!carrier_ || !rows_.empty() || carriers.contains(*carrier_)) return {};
  carriers.erase("");
  return fail("there is no carrier '{}'; the map has {:.500}", *carrier_, fmt::format("{}", fmt::join(carriers, ", ")));
}

void Bill::add_payload(const CheckedPage& checked) {
  const network::Map& map = checked.map != nullptr ? *checked.map : map_;
  const auto count = [&](std::optional<NodeId> peer, uint64_t bytes, uint64_t saved) {
    payload_bytes_ += bytes;
    saved_bytes_ += saved;
    if (const auto key = key_of(checked, {.peer = peer}); key && !grouping_.carrier && !grouping_.link)
      rows_[*key] += {.payload_bytes = bytes, .compressed_away = {saved}};
  };
  if (checked.payload_of_no_peer > 0) count(std::nullopt, checked.payload_of_no_peer, 0);
  for (const auto& [peer, bytes] : checked.page.payload_bytes) {
    const uint64_t saved = bytes - checked.page.compressed_bytes(peer);
    count(peer, bytes, saved);
    const std::optional<planner::Plan>& plan = three_copies(map, checked.bank, peer);
    if (!plan) continue;
    for (const planner::PlanLink& hop : plan->links) {
      const network::Link& link = map.network.link(planner::link_id(map.network, hop));
      const auto key = key_of(checked, {link.from, link.to, 0, carrier_of(map.network, link), peer});
      for (uint32_t copy = 0; key && copy < hop.symbols; ++copy) {
        rows_[*key].three_copies += at_price(bytes, link.price_per_gb);
        rows_[*key].compressed_away.dollars += at_price(saved, link.price_per_gb).dollars;
      }
    }
  }
}

std::vector<std::string_view> Bill::cells_of(const BillKey& key) const {
  std::vector<std::string_view> cells;
  if (grouping_.day) cells.push_back(key.day);
  if (grouping_.carrier) cells.push_back(key.carrier);
  if (grouping_.link) cells.insert(cells.end(), {key.from, key.to});
  if (grouping_.bank) cells.push_back(key.bank);
  if (grouping_.peer) cells.push_back(key.peer);
  return cells;
}

std::string Bill::csv() const {
  std::vector<std::string_view> header = cells_of(column_names());
  header.insert(header.end(), {"bytes", "dollars", "rejected_bytes", "rejected_dollars", "ip_bytes", "ip_dollars",
                               "unverified_bytes", "unverified_dollars"});
  network::TableWriter table(header);
  for (const auto& [key, charge] : rows_) {
    for (const std::string_view cell : cells_of(key)) table.text(cell);
    for (const Amount& amount : {charge.sent, charge.rejected, charge.on_the_wire, charge.unverified})
      write(table, amount);
    table.end_row();
  }
  return table.csv();
}

double Bill::declared_mbps(const BillKey& key) const {
  const std::optional<NodeId> from = map_.network.find_node(key.bank);
  const std::optional<NodeId> to = map_.network.find_node(key.peer);
  const network::Session* session = from && to ? map_.network.find_session(*from, *to) : nullptr;
  return session != nullptr ? session->mbps : 0;
}

std::string Bill::statement_csv(double seconds) const {
  const bool has_payload = !grouping_.carrier && !grouping_.link && !carrier_;
  const bool has_rates = has_payload && grouping_.peer && !grouping_.day && seconds > 0;
  std::vector<std::string_view> header = cells_of(column_names());
  header.insert(header.end(), {"payload_bytes", "ip_bytes", "ip_dollars", "three_copies_dollars", "saved_dollars",
                               "saved_percent", "unverified_dollars"});
  if (has_rates) header.insert(header.end(), {"mean_mbps", "declared_mbps"});
  header.insert(header.end(), {"compression_saved_bytes", "compression_saved_dollars"});
  network::TableWriter table(header);
  const auto write_row = [&](const Charge& charge, bool with_payload, double declared) {
    with_payload ? table.whole_number(charge.payload_bytes) : table.text("");
    write(table, charge.on_the_wire);
    const double saved = charge.three_copies.dollars - charge.on_the_wire.dollars + charge.of_unknown_payload.dollars;
    table.number(charge.three_copies.dollars, kDollarDecimals).number(saved, kDollarDecimals);
    charge.three_copies.dollars > 0 ? table.number(100 * saved / charge.three_copies.dollars, 1) : table.text("");
    table.number(charge.unverified.dollars, kDollarDecimals);
    const auto carried_bytes = static_cast<double>(charge.payload_bytes - charge.compressed_away.bytes);
    if (has_rates) table.number(carried_bytes * 8e-6 / seconds, 6).number(declared);
    with_payload ? table.whole_number(charge.compressed_away.bytes) : table.text("");
    table.number(charge.compressed_away.dollars, kDollarDecimals);
    table.end_row();
  };
  Charge total;
  double all_declared = 0;
  for (const auto& [key, charge] : rows_) {
    for (const std::string_view cell : cells_of(key)) table.text(cell);
    write_row(charge, has_payload, declared_mbps(key));
    all_declared += declared_mbps(key);
    total += charge;
  }
  for (size_t cell = 0; cell < cells_of({}).size(); ++cell) table.text(cell == 0 ? "Total" : "");
  total.payload_bytes = payload_bytes_;
  total.compressed_away.bytes = saved_bytes_;
  write_row(total, true, all_declared);
  return table.csv();
}

}  // namespace relaymesh::admin
