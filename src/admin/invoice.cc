#include "admin/invoice.h"

#include <algorithm>

namespace relaymesh::admin {
namespace {

constexpr double kPriceSlack = 1.001;
/// A member's keepalives are more frequent, and come to this many times those of a lone gateway's link.
constexpr double kUpkeepOfMember = 1.5;

struct Verdict {
  BillKey key;
  std::string_view finding;
  double bytes = 0;
  double dollars = 0;
  Amount counted;
  Amount rejected;
  /// The most that it could be for with no rounding in the carrier's favour, and what its rounding may add.
  double due_dollars = 0;
  double rounding_dollars = 0;
  std::string description;
  /// The part of its dollars that unknown time could explain.
  double unknown_dollars = 0;
  /// As from `offers_of`.
  std::map<std::string, double> offers;

  [[nodiscard]] bool is_disputed() const {
    return finding != "ok" && finding != "not_known" && finding != "credit" && finding != "agreed_fee";
  }
};

double per_byte(const Amount& amount) { return amount.dollars / static_cast<double>(amount.bytes); }

/// By carrier, the highest price of a byte on that link in the maps of the period, or else in today's. Empty for a link
/// that none of them has.
std::map<std::string, double> offers_of(const BillKey& key, const network::Network& newest, const Terms& terms) {
  std::map<std::string, double> offers;
  const auto look_in = [&](const network::Network& network) {
    const std::optional<NodeId> from = network.find_node(key.from);
    const std::optional<NodeId> to = network.find_node(key.to);
    const std::optional<LinkId> link = from && to ? network.find_link(*from, *to) : std::nullopt;
    if (!link) return;
    double& price = offers[network::with_plain_spaces(carrier_of(network, network.link(*link)))];
    price = std::max(price, network.link(*link).price_per_gb / 1e9);
  };
  for (const network::Map* map : terms.maps) look_in(map->network);
  if (offers.empty()) look_in(newest);
  return offers;
}

/// That of the verified bytes, or else the highest that the invoice's carrier was offered.
std::optional<double> signed_price(const Amount& counted, const Amount& unverified,
                                   const std::map<std::string, double>& offers, const Terms& terms) {
  const Amount verified{counted.bytes - unverified.bytes, counted.dollars - unverified.dollars};
  if (verified.bytes > 0) return per_byte(verified);
  std::optional<double> highest;
  for (const auto& [carrier, price] : offers) {
    if (!terms.carrier || carrier == network::with_plain_spaces(*terms.carrier))
      highest = std::max(highest.value_or(0), price);
  }
  return highest;
}

/// Empty if one carrier had all the links. A link that changed hands counts to one of those that had it.
std::map<std::string, double> split_by_carrier(std::span<const Verdict> lines) {
  std::map<std::string, size_t> links_of;
  size_t links = 0;
  for (const Verdict& line : lines) {
    links += line.offers.empty() ? 0 : 1;
    for (const auto& offer : line.offers) ++links_of[offer.first];
  }
  std::map<std::string, double> dollars;
  if (std::ranges::any_of(links_of, [&](const auto& carrier) { return carrier.second == links; })) return dollars;
  for (const Verdict& line : lines) {
    if (!line.offers.empty()) dollars[line.offers.begin()->first] += line.dollars;
  }
  return dollars;
}

class Judge {
 public:
  Judge(const Invoice& invoice, const network::Network& network, const Terms& terms)
      : invoice_(invoice), network_(network), terms_(terms) {}

  [[nodiscard]] Verdict line(const BillKey& key, const InvoiceLine& line, const Charge& charge) const {
    const Amount& unverified = terms_.meters_ip ? charge.unverified_on_the_wire : charge.unverified;
    std::map<std::string, double> offers = offers_of(key, network_, terms_);
    const std::optional<double> price = signed_price(metered(charge), unverified, offers, terms_);
    Verdict verdict = at_price(key, line, charge, price);
    // Neither the bank's word nor a map of another time can settle the price alone.
    if (verdict.finding != "too_many_bytes" && unverified.bytes > 0) {
      const Verdict claimed = at_price(key, line, charge, per_byte(metered(charge)));
      const bool they_differ = claimed.is_disputed() != verdict.is_disputed();
      if (!price || (they_differ && verdict.is_disputed())) verdict = claimed;
      if (they_differ) verdict.finding = "price_unverified";
    }
    if (verdict.finding == "unknown_link" && !offers.empty()) {
      verdict = at_price(key, line, charge, offers.begin()->second);
      verdict.finding = "other_carrier";
      verdict.unknown_dollars = 0;
    }
    verdict.key = key;
    verdict.offers = std::move(offers);
    return verdict;
  }

 private:
  [[nodiscard]] const Amount& metered(const Charge& charge) const {
    return terms_.meters_ip ? charge.on_the_wire : charge.sent;
  }

  /// The rounding of many rows mostly cancels. So it never adds more than one row's and the tolerance.
  [[nodiscard]] double slack(const InvoiceLine& line, double rounding, double ledger) const {
    return std::min(static_cast<double>(line.rows) * rounding, rounding + ledger * terms_.percent / 100);
  }

  [[nodiscard]] double allowance_bytes(const BillKey& key) const {
    const auto members_of = [&](const std::string& bank) {
      return terms_.members.contains(bank) ? static_cast<double>(terms_.members.at(bank).size()) : 0;
    };
    return terms_.allowance_bytes * std::max(1.0, kUpkeepOfMember * std::max(members_of(key.from), members_of(key.to)));
  }

  [[nodiscard]] Verdict at_price(const BillKey& key, const InvoiceLine& line, const Charge& charge,
                                 std::optional<double> known) const {
    const double price = known.value_or(0) * kPriceSlack;
    const Amount& counted = metered(charge);
    const auto counted_bytes = static_cast<double>(counted.bytes);
    const double honest_bytes = counted_bytes * (1 + terms_.percent / 100) + allowance_bytes(key);
    const double slack_bytes = slack(line, invoice_.rounding_bytes, counted_bytes);
    Verdict verdict{{},      "ok",           line.bytes, line.dollars.value_or(line.bytes * known.value_or(0)),
                    counted, charge.rejected};
    const double excess = line.bytes - honest_bytes - slack_bytes;
    const double beyond_honest = line.bytes + slack_bytes - honest_bytes;
    const UnknownTime::Bound unknown = beyond_honest > 0 ? terms_.unknown(key) : UnknownTime::Bound();
    const auto if_unknown = [&](double bytes) {
      return unknown.bytes > 0 ? std::clamp(bytes / unknown.bytes, 0.0, 1.0) * unknown.dollars * kPriceSlack : 0;
    };
    if (excess > 0) verdict.finding = "not_known";
    verdict.unknown_dollars = if_unknown(excess);
    verdict.due_dollars = std::min(line.bytes + slack_bytes, honest_bytes) * price + if_unknown(beyond_honest);
    const double slack_dollars = slack(line, invoice_.rounding_dollars, counted.dollars);
    verdict.rounding_dollars = slack_dollars + slack_bytes * price;
    const double most_dollars = std::max(std::min(line.bytes, honest_bytes) + slack_bytes, 0.0) * price + slack_dollars;
    if (verdict.dollars > most_dollars + verdict.unknown_dollars) verdict.finding = "price_too_high";
    if (excess > unknown.bytes) verdict.finding = "too_many_bytes";
    if (!known) verdict.finding = "unknown_link";
    return verdict;
  }

  const Invoice& invoice_;
  const network::Network& network_;
  const Terms& terms_;
};

/// Each line may be rounded up, but not all of them: together they may gain one line's rounding.
void dispute_one_sided_rounding(std::vector<Verdict>& verdicts) {
  double gained = 0;
  double allowed = 0;
  for (const Verdict& verdict : verdicts) {
    if (verdict.is_disputed()) continue;
    gained += verdict.dollars - verdict.due_dollars;
    allowed = std::max(allowed, verdict.rounding_dollars);
  }
  if (gained <= allowed) return;
  for (Verdict& verdict : verdicts) {
    if (!verdict.is_disputed() && verdict.dollars > verdict.due_dollars) verdict.finding = "rounded_up";
  }
}

std::optional<Verdict> false_total(const Invoice& invoice, std::span<const Verdict> lines) {
  const auto& [description, stated_dollars, bytes] = invoice.above_the_rows;
  double dollars = stated_dollars;
  double rounded_down = 0;
  double rounding = 0;
  for (const Verdict& line : lines) {
    if (invoice.lines.at(line.key).dollars) continue;
    dollars -= line.dollars;
    rounded_down += std::max(line.due_dollars - line.dollars, 0.0);
    rounding = std::max(rounding, line.rounding_dollars);
  }
  if (dollars <= rounded_down + rounding) dollars = 0;
  if (dollars == 0 && bytes == 0) return std::nullopt;
  return Verdict{.finding = "false_total", .bytes = bytes, .dollars = dollars, .description = description};
}

void add_extras(const Invoice& invoice, double agreed_fees, std::vector<Verdict>& verdicts) {
  for (const InvoiceExtra& extra : invoice.extras) {
    Verdict& verdict =
        verdicts.emplace_back(Verdict{.finding = "credit", .dollars = extra.dollars, .description = extra.description});
    if (extra.dollars < 0) continue;
    verdict.counted.dollars = std::min(extra.dollars, agreed_fees);
    verdict.finding = extra.dollars <= agreed_fees + 1e-9 ? "agreed_fee" : "fee";
    agreed_fees -= verdict.counted.dollars;
  }
}

}  // namespace

std::function<UnknownTime::Bound(const BillKey&)> unknown_by_line(const UnknownTime& unknown,
                                                                  const network::Network& network, Period period) {
  return [&unknown, &network, period](const BillKey& key) {
    const std::optional<NodeId> from = network.find_node(key.from);
    const std::optional<NodeId> to = network.find_node(key.to);
    const std::optional<node::Day> day = node::parse_day(key.day);
    if (!from || !to) return UnknownTime::Bound();
    return unknown.on_link(*from, *to, day ? Period{*day, *day} : period);
  };
}

InvoiceComparison compare(const Invoice& invoice, const Bill& ledger, const network::Network& network,
                          const Terms& terms) {
  const Judge judge(invoice, network, terms);
  std::vector<Verdict> verdicts;
  for (const auto& [key, line] : invoice.lines) {
    const auto found = ledger.rows().find(key);
    verdicts.push_back(judge.line(key, line, found != ledger.rows().end() ? found->second : Charge()));
  }
  dispute_one_sided_rounding(verdicts);
  const std::optional<Verdict> total = false_total(invoice, verdicts);
  add_extras(invoice, terms.agreed_fees, verdicts);
  if (total) verdicts.push_back(*total);

  network::TableWriter table({"day", "from", "to", "finding", "invoiced_bytes", "ledger_bytes", "invoiced_dollars",
                              "ledger_dollars", "over_billed_dollars", "rejected_bytes", "rejected_dollars",
                              "description"});
  InvoiceComparison result{.lines = verdicts.size()};
  if (!terms.carrier) result.dollars_by_carrier = split_by_carrier(verdicts);
  for (Verdict& verdict : verdicts) {
    if (!verdict.offers.empty() && (verdict.finding == "other_carrier" || !result.dollars_by_carrier.empty()))
      verdict.description = fmt::format("owed only to {}", verdict.offers.begin()->first);
  }
  for (const Verdict& verdict : verdicts) {
    const double unexplained = verdict.dollars - verdict.counted.dollars - verdict.unknown_dollars;
    const double over_billed = verdict.is_disputed() ? std::max(unexplained, 0.0) : 0;
    table.text(verdict.key.day).text(verdict.key.from).text(verdict.key.to).text(verdict.finding);
    table.number(verdict.bytes, 0).whole_number(verdict.counted.bytes);
    for (const double dollars : {verdict.dollars, verdict.counted.dollars, over_billed})
      table.number(dollars, kDollarDecimals);
    table.whole_number(verdict.rejected.bytes).number(verdict.rejected.dollars, kDollarDecimals);
    table.text(verdict.description).end_row();
    result.disputed_lines += verdict.is_disputed() ? 1 : 0;
    result.unknown_lines += verdict.finding == "not_known" ? 1 : 0;
    result.invoiced_dollars += verdict.dollars;
    result.over_billed_dollars += over_billed;
    result.ledger += verdict.counted;
    result.rejected += verdict.rejected;
  }
  result.csv = table.csv();
  return result;
}

}  // namespace relaymesh::admin
