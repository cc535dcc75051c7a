#include "base/files.h"
#include "cli/commands.h"
#include "lab/control.h"
#include "lab/node.h"
#include "lab/report.h"
#include "lab/run.h"
#include "lab/up.h"

namespace relaymesh::cli {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxRecordBytes = 4'000'000'000;
constexpr double kLongestSeconds = 7 * 24 * 3600;

void add_dir(CLI::App& command, fs::path& dir) {
  command.add_option("--dir", dir, "The lab's folder: keys, settings, data and logs")->required()->type_name("RUN");
}

void add_mesh_options(CLI::App& command, lab::MeshOptions& options) {
  add_dir(command, options.dir);
  command.add_flag("!--no-recoding", options.recoding, "Keep every session on stripes");
  command.add_flag("!--no-replanning", options.replanning, "Keep the plans whatever fails");
  command.add_flag("!--no-compression", options.compression, "Send every batch as it is");
  command
      .add_option_function<std::string>(
          "--surplus",
          [&options](const std::string& word) {
            options.surplus = word == "standby" ? network::Surplus::kStandby : network::Surplus::kFull;
          },
          "Replace every session's surplus")
      ->check(CLI::IsMember({"full", "standby"}));
  command
      .add_option_function<std::string>(
          "--copies", [&options](const std::string& word) { options.copies = word == "3" ? 3 : 1; },
          "Send full copies on disjoint paths instead of a code, as a baseline")
      ->check(CLI::IsMember({"z+1", "3"}));
  command.add_option("--link-threads", options.link_threads, "Threads for each gateway's links")
      ->check(CLI::Range(0, 64));
  command.add_option("--retention", options.retention_seconds, "Seconds that gateways keep a collected batch")
      ->check(CLI::Range(0.0, kLongestSeconds));
  command.add_option("--name-retention", options.name_retention_seconds, "Seconds that gateways keep its name")
      ->check(CLI::Range(0.0, kLongestSeconds));
  command.add_option("--allocation-cache", options.allocation_cache, "A folder in which runs share their allocation");
  command.add_option("--first-port", options.first_port, "Links listen on consecutive ports from this one");
  command.add_option("--hosts", options.hosts, "Every host's IPv4 address, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::ValidIPV4);
  command.add_option("--host", options.host, "This host's place in --hosts, from 0");
  command.add_option("--key-seed", options.key_seed, "A secret from which every host derives the same keys");
}

Status print(const Result<std::string>& text) {
  return text.map([](const std::string& lines) { fmt::print("{}", lines); });
}

Status conclude(const lab::Workload& workload, const lab::Record& record, const fs::path& report_file) {
  const lab::Report report = lab::Report::of(workload, record);
  fmt::print("{}", summarise(report));
  std::fflush(stdout);
  if (!report_file.empty()) RM_TRY(replace_file(report_file, as_bytes(to_json(report))));
  if (!report.failures.empty()) return fail("{}", report.failures.front());
  return {};
}

void add_up(CLI::App& lab) {
  struct Arguments {
    fs::path network;
    lab::MeshOptions mesh;
  };
  const auto given = std::make_shared<Arguments>();
  CLI::App& up = *lab.add_subcommand("up", "Start one process for each node, and return when they are ready");
  up.add_option("NETWORK", given->network, "A folder with nodes.csv, links.csv and sessions.csv")->required();
  add_mesh_options(up, given->mesh);
  on_run(up, [given]() -> Status {
    RM_TRY(lab::bring_up(given->network, given->mesh));
    fmt::print("The mesh is ready. {} has each node's API and token.\n", (given->mesh.dir / "lab.json").string());
    return {};
  });
}

void add_controls(CLI::App& lab) {
  struct Arguments {
    fs::path dir;
    std::string action, target, argument;
  };
  const auto given = std::make_shared<Arguments>();
  CLI::App& fault = *lab.add_subcommand("fault", "Apply one row of faults.csv now, and print the nodes acted on");
  add_dir(fault, given->dir);
  fault.add_option("ACTION", given->action, "kill, wipe, start, pause, resume, cut, heal, misbehave or behave")
      ->required();
  fault.add_option("TARGET", given->target, "A node, coordinator, A>B, carrier:NAME or thinnest-cut:FROM>TO")
      ->required();
  fault.add_option("ARG", given->argument,
                   "flip, forge, replay, drop, selective-drop, delay, stall, flood, lie or top-up");
  on_run(fault,
         [given] { return print(lab::request_fault(given->dir, given->action, given->target, given->argument)); });

  CLI::App& meters = *lab.add_subcommand("meters", "Print the bytes on each link so far, as JSON");
  add_dir(meters, given->dir);
  on_run(meters, [given] { return print(lab::request_meters(given->dir)); });

  CLI::App& down = *lab.add_subcommand("down", "Stop the lab's processes");
  add_dir(down, given->dir);
  on_run(down, [given] { return lab::request_down(given->dir); });
}

void add_run(CLI::App& lab) {
  struct Arguments {
    fs::path workload, report, record;
    lab::MeshOptions mesh;
    lab::RunOptions run;
    std::string payload;
  };
  const auto given = std::make_shared<Arguments>();
  const CLI::Range seconds(0.0, kLongestSeconds);
  CLI::App& run = *lab.add_subcommand("run", "Start a mesh, replay a workload, check every promise, and report");
  run.add_option("WORKLOAD", given->workload, "A network's folder, with trace.csv and faults.csv")->required();
  add_mesh_options(run, given->mesh);
  run.add_option("--report", given->report, "Write the report to this file, as JSON");
  run.add_option("--payload", given->payload, "What the batches hold")->check(CLI::IsMember({"random", "xml"}));
  run.add_option("--patience", given->run.patience_seconds, "Seconds after the trace that the banks keep trying")
      ->check(seconds)
      ->capture_default_str();
  run.add_option("--idle", given->run.idle_seconds, "Then meter the idle mesh for this many seconds")->check(seconds);
  run.add_option("--start-at", given->run.start_at, "When every host starts the trace, in seconds since 1970")
      ->check(CLI::Range(0.0, 1e11));
  run.add_option("--record", given->record, "Write all that this host saw to this file, for `lab merge`");
  on_run(run, [given]() -> Status {
    const bool alone = given->mesh.hosts.size() == 1;
    if (!alone && (given->record.empty() || !given->report.empty())) {
      return fail("one host of several sees only a part: give it --record, and give --report to `lab merge`");
    }
    if (given->payload == "xml") given->run.payload = lab::PayloadKind::kXml;
    RM_ASSIGN(const lab::Workload workload, lab::load_workload(given->workload, given->mesh.surplus));
    RM_ASSIGN(const lab::Record record, lab::play(workload, given->mesh, given->run));
    if (!given->record.empty()) RM_TRY(replace_file(given->record, as_bytes(lab::encode(record))));
    return alone ? conclude(workload, record, given->report) : Status();
  });
}

Result<lab::Record> read_record(const fs::path& file, const lab::Workload& workload) {
  RM_ASSIGN(const Bytes text, read_file(file, kMaxRecordBytes));
  Result<lab::Record> record = lab::decode_record(as_text(text));
  const Status usable = record.and_then([&](const lab::Record& read) { return check_belongs(read, workload); });
  if (!usable) return fail("{}: {}", file.string(), usable.error().message);
  return record;
}

void add_merge(CLI::App& lab) {
  struct Arguments {
    fs::path workload, report;
    std::vector<fs::path> records;
  };
  const auto given = std::make_shared<Arguments>();
  CLI::App& merge = *lab.add_subcommand("merge", "Check and report a run from the records of all its hosts");
  merge.add_option("WORKLOAD", given->workload, "The workload that was run")->required();
  merge.add_option("RECORD", given->records, "Each host's --record")->required();
  merge.add_option("--report", given->report, "Write the report to this file, as JSON");
  on_run(merge, [given]() -> Status {
    RM_ASSIGN(const lab::Workload workload, lab::load_workload(given->workload, std::nullopt));
    std::vector<lab::Record> parts;
    for (const fs::path& file : given->records) {
      RM_ASSIGN(parts.emplace_back(), read_record(file, workload));
    }
    RM_ASSIGN(const lab::Record whole, lab::merge(std::move(parts)));
    return conclude(workload, whole, given->report);
  });
}

void add_node(CLI::App& lab) {
  const auto options = std::make_shared<lab::NodeOptions>();
  const auto role = std::make_shared<std::string>();
  CLI::App& node = *lab.add_subcommand("node", "One node over emulated links. The lab starts these itself");
  node.add_option("ROLE", *role)->required()->check(CLI::IsMember({"relay", "gateway", "coordinator"}));
  node.add_option("SETTINGS", options->settings_file)->required();
  node.add_option("--map", options->map_file, "The map that the lab started with")->required();
  node.add_option("--copies", options->copies, "Send at least this many full copies");
  on_run(node, [options, role] {
    options->role = static_cast<lab::Role>(std::ranges::find(lab::kRoleNames, *role) - lab::kRoleNames.begin());
    return lab::run_node(*options);
  });
}

}  // namespace

void add_lab(CLI::App& app) {
  CLI::App& lab = *app.add_subcommand("lab", "Run a whole mesh on this machine, with emulated links and faults");
  lab.require_subcommand(1);
  lab.footer(
      "Examples:\n"
      "  relaymesh lab run examples/ocean --dir /tmp/run\n"
      "  relaymesh lab up examples/ocean --dir /tmp/run\n"
      "  relaymesh lab fault --dir /tmp/run misbehave 'thinnest-cut:london>newyork' flip\n"
      "  relaymesh lab down --dir /tmp/run");
  add_up(lab);
  add_controls(lab);
  add_run(lab);
  add_merge(lab);
  add_node(lab);
}

}  // namespace relaymesh::cli
