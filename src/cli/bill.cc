#include <fmt/format.h>

#include "admin/commit_forecast.h"
#include "admin/invoice.h"
#include "base/files.h"
#include "cli/ledger_access.h"
#include "cli/period_options.h"
#include "cli/run.h"

namespace relaymesh::cli {
namespace {

using admin::Period;

struct BillOptions {
  LedgerAccess ledger;
  PeriodOptions period;
  std::vector<std::string> by;
  std::optional<std::string> carrier;
  bool statement = false;
  bool commits = false;
  bool unknown = false;
  std::string stops_file;
  std::optional<double> most_unknown_dollars;
  bool accept_incomplete = false;
  std::string output;

  std::string invoice;
  std::vector<std::string> columns;
  std::vector<std::string> ignored_columns;
  std::string dates;
  std::string currency;
  std::string metered = "ip";
  double tolerance_percent = 2;
  double allowance_mb = 4;  ///< An idle link's keepalives come to 3.2.
  double agreed_fees = 0;
};

Status write_csv(const BillOptions& options, std::string_view csv) {
  if (!options.output.empty()) return replace_file(options.output, as_bytes(csv));
  fmt::print("{}", csv);
  return flush_output();
}

Result<admin::Findings> read_ledger(const BillOptions& options, admin::Ledger& ledger, Period period,
                                    const admin::Ledger::Take& take) {
  RM_ASSIGN(const admin::StopsByBank stops, options.stops_file.empty()
                                                ? admin::StopsByBank()
                                                : admin::read_stops(options.stops_file, ledger.map().network));
  return ledger.read(period, wall_time(), take, stops);
}

Status report(const BillOptions& options, const admin::Findings& findings) {
  print_findings(findings);
  const bool is_covered = options.most_unknown_dollars
                              ? findings.unknown.most_dollars() <= *options.most_unknown_dollars
                              : findings.lacks.empty();
  if (is_covered || options.accept_incomplete) return {};
  return fail(
      "the ledger is incomplete, so these sums may be too low. A gateway posts its pages again once it reaches the "
      "coordinator. If it was stopped, declare that with --stops. If its pages are gone for good, add "
      "--accept-incomplete");
}

Result<admin::InvoiceFormat> format_of(const BillOptions& options) {
  admin::InvoiceFormat format{.is_in_dollars = !options.currency.empty()};
  for (const std::string& mapping : options.columns) {
    const size_t equals = mapping.find('=');
    if (equals == std::string::npos || std::ranges::count(admin::invoice_columns(), mapping.substr(0, equals)) == 0) {
      return fail("--column {}: write NAME=HEADER, where NAME is one of {}", mapping,
                  fmt::join(admin::invoice_columns(), ", "));
    }
    format.renamed.emplace_back(mapping.substr(equals + 1), mapping.substr(0, equals));
  }
  for (const std::string& header : options.ignored_columns) format.renamed.emplace_back(header, "#");
  if (!options.dates.empty())
    format.dates = options.dates == "dmy" ? admin::DateOrder::kDayFirst : admin::DateOrder::kMonthFirst;
  return format;
}

Status check_invoice(BillOptions& options, Period period) {
  RM_ASSIGN(const admin::InvoiceFormat format, format_of(options));
  RM_ASSIGN(const admin::Invoice invoice, admin::read_invoice(options.invoice, period, format));
  RM_ASSIGN(admin::Ledger ledger, options.ledger.open());
  admin::Bill bill(ledger.map(), {.day = invoice.by_day, .link = true}, options.carrier);
  RM_ASSIGN(const admin::Findings findings,
            read_ledger(options, ledger, period, [&](const auto& page) { bill.add(page); }));
  RM_TRY(bill.check_carrier());
  const auto days = static_cast<double>(invoice.by_day ? 1 : std::max<size_t>(findings.days_with_pages, 1));
  const network::Network& network = ledger.map().network;
  const admin::Terms terms{options.tolerance_percent,
                           options.allowance_mb * 1e6 * days,
                           options.metered == "ip",
                           options.agreed_fees,
                           findings.members,
                           admin::unknown_by_line(findings.unknown, network, period),
                           findings.maps,
                           options.carrier};
  const admin::InvoiceComparison result = admin::compare(invoice, bill, network, terms);
  RM_TRY(write_csv(options, result.csv));
  fmt::print(stderr,
             "From {} to {}: invoiced ${:.4f}, ledger ${:.4f}.\n"
             "Over-billed: ${:.4f}, on {} of {} lines.\n"
             "Rejected: {:.3f} GB, ${:.4f}, sent while their link was failing.\n",
             node::to_text(period.first), node::to_text(period.last), result.invoiced_dollars, result.ledger.dollars,
             result.over_billed_dollars, result.disputed_lines, result.lines,
             static_cast<double>(result.rejected.bytes) / 1e9, result.rejected.dollars);
  if (result.unknown_lines > 0)
    fmt::print(stderr, "Not known: {} lines are above the ledger, by no more than time with no page could explain.\n",
               result.unknown_lines);
  if (!result.dollars_by_carrier.empty()) {
    std::vector<std::string> shares;
    shares.reserve(result.dollars_by_carrier.size());
    for (const auto& [carrier, dollars] : result.dollars_by_carrier)
      shares.push_back(fmt::format("{} ${:.4f}", carrier, dollars));
    fmt::print(stderr,
               "Not known: whom this is owed to. It has the links of several carriers: {}. Give --carrier to say whose "
               "invoice it is, and the others' links are disputed.\n",
               fmt::join(shares, ", "));
  }
  return report(options, findings);
}

Status export_bill(BillOptions& options, Period period) {
  if (options.by.empty())
    options.by = options.statement ? std::vector<std::string>{"carrier"} : std::vector<std::string>{"day", "carrier"};
  const auto by = [&](std::string_view name) { return std::ranges::count(options.by, name) > 0; };
  RM_ASSIGN(admin::Ledger ledger, options.ledger.open());
  admin::Bill bill(ledger.map(), {by("day"), by("carrier"), by("link"), by("bank") || by("session"), by("session")},
                   options.carrier);
  const auto take = [&](const admin::CheckedPage& page) {
    bill.add(page);
    if (options.statement) bill.add_payload(page);
  };
  RM_ASSIGN(const admin::Findings findings, read_ledger(options, ledger, period, take));
  RM_TRY(bill.check_carrier());
  if (bill.rows().empty()) {
    fmt::print(stderr, "The ledger has nothing from {} to {}{}.\n", node::to_text(period.first),
               node::to_text(period.last), options.carrier ? " for " + *options.carrier : "");
  }
  RM_TRY(write_csv(options, options.statement ? bill.statement_csv(seconds_of(period, wall_time())) : bill.csv()));
  return report(options, findings);
}

Status show_commits(BillOptions& options, Period period) {
  RM_ASSIGN(admin::Ledger ledger, options.ledger.open());
  if (ledger.map().network.contracts().empty()) return fail("the map has no commits; they come from contracts.csv");
  admin::Bill bill(ledger.map(), {.carrier = true}, {});
  RM_ASSIGN(const admin::Findings findings,
            read_ledger(options, ledger, period, [&](const auto& page) { bill.add(page); }));
  const std::chrono::year_month_day first(period.first);
  const Period month{period.first, first.year() / first.month() / std::chrono::last};
  RM_TRY(write_csv(options, commits_csv(ledger.map().network, bill,
                                        seconds_of(period, wall_time()) / seconds_of(month, WallTime::max()))));
  return report(options, findings);
}

Status list_unknown(BillOptions& options, Period period) {
  RM_ASSIGN(admin::Ledger ledger, options.ledger.open());
  RM_ASSIGN(const admin::Findings findings, read_ledger(options, ledger, period, [](const auto&) {}));
  RM_TRY(write_csv(options, findings.unknown.csv(ledger.map().network)));
  return report(options, findings);
}

void add_invoice_options(CLI::App& command, BillOptions& options, CLI::Option* invoice) {
  const auto add = [&](const char* name, auto& value, const char* description) {
    return command.add_option(name, value, description)->needs(invoice)->group("Invoices");
  };
  add("--column", options.columns, "Read the carrier's column as one of ours: NAME=HEADER. Repeatable")
      ->allow_extra_args(false);
  add("--ignore-column", options.ignored_columns, "Do not read the column with this header. Repeatable")
      ->allow_extra_args(false);
  add("--dates", options.dates, "Whether the day or the month comes first")->check(CLI::IsMember({"dmy", "mdy"}));
  add("--currency", options.currency, "The invoice's currency, where it does not say or seems to name another")
      ->check(CLI::IsMember({"USD"}, CLI::ignore_case));
  add("--metered", options.metered, "Whether the carrier counts whole IP packets, or what is written to sockets")
      ->check(CLI::IsMember({"ip", "socket"}))
      ->capture_default_str();
  add("--tolerance-percent", options.tolerance_percent, "How far a line may run over the ledger")
      ->check(CLI::Range(0.0, 100.0))
      ->capture_default_str();
  add("--allowance-mb", options.allowance_mb, "And by how much more a day, for the link's own upkeep")
      ->check(CLI::Range(0.0, 1e9))
      ->capture_default_str();
  add("--agreed-fees", options.agreed_fees, "The dollars of fixed fees that the contract allows")
      ->check(CLI::Range(0.0, 1e12));
}

}  // namespace

void add_bill(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("bill", "Export the ledger as CSV, or check a carrier's invoice against it");
  const auto options = std::make_shared<BillOptions>();
  options->period.add_options(command);
  CLI::Option* by = command
                        .add_option("--by", options->by,
                                    "What to tell rows apart by. Default: day,carrier, or carrier in a statement")
                        ->delimiter(',')
                        ->check(CLI::IsMember({"day", "carrier", "link", "bank", "session"}));
  CLI::Option* carrier = command.add_option("--carrier", options->carrier, "Count only this carrier's links");
  CLI::Option* statement =
      command.add_flag("--statement", options->statement, "Show payload, the saving against three copies, and totals");
  command
      .add_option("--stops", options->stops_file,
                  "A CSV file of the times when gateways did not run: bank, from, until, and perhaps member")
      ->envname("RELAYMESH_STOPS_FILE");
  command
      .add_option("--most-unknown-dollars", options->most_unknown_dollars,
                  "Exit with 0 only if all time with no page, restarts too, could add no more than this")
      ->check(CLI::Range(0.0, 1e12));
  command.add_flag("--accept-incomplete", options->accept_incomplete, "Exit with 0 even if pages are missing");
  command.add_option("-o,--output", options->output, "Write the CSV here, instead of to standard output");
  options->ledger.add_options(command)->required();
  CLI::Option* invoice = command.add_option("--invoice", options->invoice,
                                            "A CSV file with from, to, gb or bytes, and perhaps dollars and day");
  add_invoice_options(command, *options, invoice->excludes(by)->excludes(statement)->group("Invoices"));
  command.add_flag("--unknown", options->unknown, "List the time that no page covers, and the most that it could add")
      ->excludes(by, carrier, statement, invoice);
  command
      .add_flag("--commits", options->commits,
                "Show each carrier's commit, its use in the month of --to, and a forecast")
      ->excludes(command.get_option("--from"), command.get_option("--unknown"), by, carrier, statement, invoice);
  command.footer(
      "Examples:\n"
      "  relaymesh bill --from 2027-01-01 --to 2027-01-31 --statement --by bank\n"
      "  relaymesh bill --from 2027-01-01 --to 2027-01-31 --carrier oak --invoice oak-january.csv\n"
      "  relaymesh bill --carrier elm --invoice elm.csv --column 'dollars=Amount (USD)' --column gb=Usage");
  on_run(command, [options]() -> Status {
    RM_ASSIGN(const Period period, options->period.resolve());
    for (const std::string& input : {options->invoice, options->stops_file}) {
      if (std::error_code error; std::filesystem::equivalent(input, options->output, error))
        return fail("--output would replace the {}; name another file",
                    input == options->invoice ? "invoice" : "stops");
    }
    if (options->unknown) return list_unknown(*options, period);
    if (options->commits) return show_commits(*options, period);
    return options->invoice.empty() ? export_bill(*options, period) : check_invoice(*options, period);
  });
}

}  // namespace relaymesh::cli
