#include "admin/invoice.h"
#include "base/files.h"
#include "cli/coordinator_access.h"
#include "network/signed_map.h"

namespace relaymesh::cli {
namespace {

constexpr std::chrono::days kLongestPeriod{366};
constexpr size_t kMaxBytesForDay = size_t{1} << 30;

struct Options {
  CoordinatorAccess coordinator;
  std::string from;
  std::string to;
  std::vector<std::string> by = {"day", "carrier"};
  std::optional<std::string> carrier;
  std::string invoice;
  double tolerance_percent = 2;
  double allowance_mb = 1;
  std::string output;
};

struct Period {
  node::Day first;
  node::Day last;
};

Result<node::Day> day_in(std::string_view option, const std::string& text, node::Day fallback) {
  if (text.empty()) return fallback;
  if (const auto day = node::parse_day(text)) return *day;
  return fail("{} is '{}'; write a day as YYYY-MM-DD", option, text);
}

Result<Period> period_of(const Options& options) {
  RM_ASSIGN(const node::Day last,
            day_in("--to", options.to, std::chrono::floor<std::chrono::days>(std::chrono::system_clock::now())));
  const std::chrono::year_month_day date(last);
  RM_ASSIGN(const node::Day first, day_in("--from", options.from, date.year() / date.month() / 1));
  if (first > last)
    return fail("the period starts on {}, after it ends on {}", node::to_text(first), node::to_text(last));
  if (last - first >= kLongestPeriod) return fail("a period may have {} days at most", kLongestPeriod.count());
  return Period{first, last};
}

Result<admin::Bill> fetch_bill(Options& options, const network::Map& map, Period period, admin::Grouping grouping) {
  admin::Bill bill(map, grouping, options.carrier);
  for (node::Day day = period.first; day <= period.last; day += std::chrono::days(1)) {
    RM_ASSIGN(const Buffer pages, options.coordinator.call({.target = "/v1/ledger/" + node::to_text(day),
                                                            .max_gathered_bytes = kMaxBytesForDay}));
    RM_TRY(bill.add_day(day, pages.view()));
  }
  return bill;
}

Status write_csv(const Options& options, std::string_view csv) {
  if (!options.output.empty()) return replace_file(options.output, as_bytes(csv));
  if (std::fwrite(csv.data(), 1, csv.size(), stdout) == csv.size() && std::fflush(stdout) == 0) return {};
  return fail("cannot write the whole bill to standard output");
}

Status check_invoice(Options& options, const network::Map& map, Period period) {
  if (std::error_code error; std::filesystem::equivalent(options.invoice, options.output, error)) {
    return fail("--output would replace the invoice; name another file");
  }
  RM_ASSIGN(const admin::Invoice invoice, admin::read_invoice(options.invoice, period.first, period.last));
  RM_ASSIGN(const admin::Bill ledger, fetch_bill(options, map, period, {.day = invoice.by_day, .link = true}));
  const auto days = invoice.by_day ? 1 : (period.last - period.first).count() + 1;
  const admin::Comparison result =
      admin::compare(invoice, ledger, map.network,
                     {options.tolerance_percent, options.allowance_mb * 1e6 * static_cast<double>(days)});
  RM_TRY(write_csv(options, result.csv));
  fmt::print(stderr,
             "From {} to {}: invoiced ${:.4f}, ledger ${:.4f}.\n"
             "Over-billed: ${:.4f}, on {} of {} lines.\n"
             "Rejected: {:.3f} GB, ${:.4f}, sent while their link was failing.\n",
             node::to_text(period.first), node::to_text(period.last), result.invoiced_dollars, result.ledger.dollars,
             result.over_billed_dollars, result.disputed_lines, invoice.lines.size(),
             static_cast<double>(result.ledger.rejected_bytes) / 1e9, result.ledger.rejected_dollars);
  return {};
}

Status bill(Options& options) {
  RM_ASSIGN(const Period period, period_of(options));
  RM_ASSIGN(const Buffer signed_map, options.coordinator.call({.target = "/v1/map"}));
  RM_ASSIGN(const network::Map map, network::inspect_map(signed_map.view()));
  if (!options.invoice.empty()) return check_invoice(options, map, period);

  const auto by = [&](std::string_view name) { return std::ranges::count(options.by, name) > 0; };
  RM_ASSIGN(const admin::Bill ledger,
            fetch_bill(options, map, period, {by("day"), by("carrier"), by("link"), by("bank")}));
  if (ledger.rows().empty()) {
    fmt::print(stderr, "The ledger has nothing from {} to {}{}.\n", node::to_text(period.first),
               node::to_text(period.last), options.carrier ? " for a carrier spelt '" + *options.carrier + "'" : "");
  }
  return write_csv(options, ledger.csv());
}

}  // namespace

void add_bill(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("bill", "Export the ledger as CSV, or check a carrier's invoice against it");
  const auto options = std::make_shared<Options>();
  command.add_option("--from", options->from, "The first day, as YYYY-MM-DD in UTC. Default: the month's first");
  command.add_option("--to", options->to, "The last day. Default: today");
  CLI::Option* by = command.add_option("--by", options->by, "What to tell rows apart by")
                        ->delimiter(',')
                        ->check(CLI::IsMember({"day", "carrier", "link", "bank"}))
                        ->capture_default_str();
  command.add_option("--carrier", options->carrier, "Count only this carrier's links");
  CLI::Option* invoice = command
                             .add_option("--invoice", options->invoice,
                                         "A CSV file with from, to, gb or bytes, and perhaps dollars and day")
                             ->excludes(by);
  command.add_option("--tolerance-percent", options->tolerance_percent, "How far a line may run over the ledger")
      ->check(CLI::Range(0.0, 100.0))
      ->needs(invoice)
      ->capture_default_str();
  command.add_option("--allowance-mb", options->allowance_mb, "And by how much more a day, for the link's own upkeep")
      ->check(CLI::NonNegativeNumber)
      ->needs(invoice)
      ->capture_default_str();
  command.add_option("-o,--output", options->output, "Write the CSV here, instead of to standard output");
  options->coordinator.add_options(command);
  command.footer(
      "Examples:\n"
      "  relaymesh bill --from 2027-01-01 --to 2027-01-31 --by bank\n"
      "  relaymesh bill --from 2027-01-01 --to 2027-01-31 --carrier oak --invoice oak-january.csv");
  on_run(command, [options] { return bill(*options); });
}

}  // namespace relaymesh::cli
