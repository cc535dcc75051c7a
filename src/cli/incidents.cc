#include "admin/incident_file.h"
#include "base/files.h"
#include "cli/coordinator_access.h"
#include "cli/period_options.h"
#include "node/coordinator_client.h"
#include "node/operator_keys_file.h"

namespace relaymesh::cli {
namespace {

struct IncidentsOptions {
  CoordinatorAccess coordinator;
  PeriodOptions period;
  std::string operator_key_file;
  std::optional<std::string> carrier;
  std::string file;
};

Status export_incidents(IncidentsOptions& options) {
  RM_ASSIGN(const admin::Period period, options.period.resolve());
  RM_ASSIGN(const auto operator_keys, node::read_operator_keys(options.operator_key_file));
  RM_ASSIGN(const Buffer map, options.coordinator.call({.target = "/v1/map"}));
  const auto get_map = [&](uint64_t version) -> Result<std::optional<Buffer>> {
    auto answer = options.coordinator.ask(
        {.target = fmt::format("/v1/maps/{}", version), .max_gathered_bytes = admin::kMaxIncidentFileBytes});
    if (answer && answer->status == 404) return std::nullopt;
    return node::successful_body(std::move(answer));
  };
  RM_ASSIGN(auto incidents, admin::IncidentExport::start(map, operator_keys, options.carrier, get_map));
  for (node::Day day = period.first; day <= period.last; ++day) {
    RM_ASSIGN(const Buffer bytes, options.coordinator.call({.target = "/v1/incidents/" + node::to_text(day),
                                                            .max_gathered_bytes = admin::kMaxIncidentFileBytes}));
    RM_TRY(incidents.add_day(bytes.view()));
  }
  RM_TRY(incidents.check_carrier());
  RM_TRY(replace_file(options.file, incidents.file()));
  for (const auto& [reason, count] : incidents.left_out())
    fmt::print(stderr, "Note: {} left out, since {}.\n", count, reason);
  if (incidents.unattributed() > 0) {
    fmt::print(stderr, "Note: no carrier is named for {} of them, since the map of that time cannot be shown.\n",
               incidents.unattributed());
  }
  fmt::print("Saved {} accusation{} as {}.\n", incidents.size(), incidents.size() == 1 ? "" : "s", options.file);
  return {};
}

Status verify(const IncidentsOptions& options) {
  RM_ASSIGN(const auto operator_keys, node::read_operator_keys(options.operator_key_file));
  RM_ASSIGN(const Bytes file, read_file(options.file, admin::kMaxIncidentFileBytes));
  const Result<std::string> csv = admin::verify_incident_file(file, operator_keys);
  if (!csv) return fail("{}: {}", options.file, csv.error().message);
  fmt::print("{}", *csv);
  return {};
}

}  // namespace

void add_incidents(CLI::App& app) {
  CLI::App& incidents = *app.add_subcommand("incidents", "Export or verify the banks' signed evidence against relays");
  incidents.require_subcommand(1);
  incidents.footer(
      "Examples:\n"
      "  relaymesh incidents export --carrier oak --from 2027-01-01 --output oak.incidents\n"
      "  relaymesh incidents verify oak.incidents --operator-key operator.pub");
  const auto options = std::make_shared<IncidentsOptions>();
  const auto add = [&](const char* name, const char* description) -> CLI::App& {
    CLI::App& command = *incidents.add_subcommand(name, description);
    command.add_option("--operator-key", options->operator_key_file, "The file of the operator's public keys")
        ->envname("RELAYMESH_OPERATOR_KEY_FILE")
        ->required();
    return command;
  };

  CLI::App& exporting =
      add("export", "Save a period's accusations, with the keys that prove them and no price or rate");
  exporting.add_option("--carrier", options->carrier, "Only those against this carrier's relays");
  exporting.add_option("-o,--output", options->file, "Where to write them")->required();
  options->period.add_options(exporting);
  options->coordinator.add_options(exporting);
  on_run(exporting, [options] { return export_incidents(*options); });

  CLI::App& verifying = add("verify", "Check such a file with no network, and print it as CSV");
  verifying.add_option("FILE", options->file, "What `export` wrote")->required();
  on_run(verifying, [options] { return verify(*options); });
}

}  // namespace relaymesh::cli
