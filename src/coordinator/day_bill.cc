#include "coordinator/day_bill.h"

#include <boost/json.hpp>

#include "admin/bill.h"
#include "base/files.h"
#include "http/http.h"
#include "network/signed_map.h"

namespace relaymesh::coordinator {
namespace {

namespace json = boost::json;

json::array rows_of(const admin::Bill& bill, std::string admin::BillKey::*name) {
  json::array rows;
  for (const auto& [key, charge] : bill.rows()) {
    rows.push_back({{"name", key.*name},
                    {"bytes", static_cast<double>(charge.sent.bytes)},
                    {"dollars", charge.sent.dollars},
                    {"ip_bytes", static_cast<double>(charge.on_the_wire.bytes)},
                    {"ip_dollars", charge.on_the_wire.dollars}});
  }
  return rows;
}

}  // namespace

Result<std::string> day_bill_json(const node::MapSettings& settings, const node::SignedMap& current,
                                  const LedgerStore& pages, node::Day day, WallTime now) {
  // Answers the ledger's requests as the HTTP API would, so that the figures are those of the command.
  const auto read = [&](std::string_view target) -> Result<Buffer> {
    constexpr std::string_view kMaps = "/v1/maps/";
    constexpr std::string_view kBank = "?bank=";
    if (target.starts_with(kMaps)) {
      const uint64_t version = std::stoull(std::string(target.substr(kMaps.size())));
      return read_file(node::archived_map_path(settings, version), network::kMaxSignedMapBytes).map(Buffer::copy_of);
    }
    const size_t query = target.find(kBank);
    if (query == std::string_view::npos) return current.bytes;
    const std::optional<node::Day> asked =
        node::parse_day(target.substr(0, query).substr(target.rfind('/', query) + 1));
    const std::string bank = io::percent_decode(target.substr(query + kBank.size())).value_or("");
    return pages.read_day(asked.value_or(day), current.map->network.find_node(bank)).map(Buffer::copy_of);
  };
  const auto get = [&](const std::string& target) { return Result<Result<Buffer>>(tl::in_place, read(target)); };
  RM_ASSIGN(admin::Ledger ledger, admin::Ledger::open(get, current.map->operator_keys));
  admin::Bill by_carrier(ledger.map(), {.carrier = true}, std::nullopt);
  admin::Bill by_bank(ledger.map(), {.bank = true}, std::nullopt);
  RM_ASSIGN(const admin::Findings findings, ledger.read({day, day}, now, [&](const admin::CheckedPage& page) {
    by_carrier.add(page);
    by_bank.add(page);
  }));
  return json::serialize(json::object{{"day", node::to_text(day)},
                                      {"carriers", rows_of(by_carrier, &admin::BillKey::carrier)},
                                      {"banks", rows_of(by_bank, &admin::BillKey::bank)},
                                      {"missing", json::value_from(findings.lacks)},
                                      {"most_unknown_dollars", findings.unknown.most_dollars()},
                                      {"notes", json::value_from(findings.notes)}});
}

}  // namespace relaymesh::coordinator
