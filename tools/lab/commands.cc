#include "lab/commands.h"

#include <fmt/format.h>

#include <cmath>

#include "base/files.h"
#include "cli/commands.h"
#include "group/types.h"
#include "lab/banks/sample_xml.h"
#include "lab/judging/report.h"
#include "lab/real_links.h"
#include "lab/running/control.h"
#include "lab/running/node.h"
#include "lab/running/run.h"
#include "lab/running/run_folder.h"
#include "lab/running/up.h"

namespace relaymesh::lab {
namespace {

namespace fs = std::filesystem;
using cli::on_run;

constexpr std::string_view kRealLinksFile = "real_links.csv";
constexpr size_t kMaxRecordBytes = 4'000'000'000;
constexpr double kLongestSeconds = 7 * 24 * 3600;

void add_dir(CLI::App& command, fs::path& dir) {
  command.add_option("--dir", dir, "The lab's folder: keys, settings, data and logs")->required()->type_name("RUN");
}

void add_real_link_options(CLI::App& command, RealLinkOptions& options) {
  const auto add = [&](const char* name, double& value, const char* description, double least, double most) {
    // CLI::Range alone lets "nan" through.
    const auto is_number = [](const std::string& text) {
      return std::isnan(std::strtod(text.c_str(), nullptr)) ? "It is not a number" : "";
    };
    command.add_option(name, value, description)->check(is_number)->check(CLI::Range(least, most));
  };
  add("--loss-percent", options.loss_percent, "Packets that each link of 1 ms or more loses", 0, 100);
  add("--loss-burst", options.loss_burst, "The mean number that it loses in a row", 1, kLongestBurst);
  add("--jitter-ms", options.jitter_ms, "The most that it adds to a packet's delay", 0, kLongestDelayMs);
  add("--reorder-percent", options.reorder_percent, "Packets that it delivers 3 ms late", 0, 100);
  add("--capacity-factor", options.capacity_factor, "Its real capacity over the map's", 0.001, 1000);
  add("--latency-factor", options.latency_factor, "Every link's real latency over the map's", 0, 1000);
  command
      .add_option("--mtu", options.mtu,
                  "Every link's largest IP packet. Larger ones take less CPU, and meet fewer losses")
      ->capture_default_str()
      ->check(CLI::Range(kLeastMtu, kLargestMtu));
}

void add_mesh_options(CLI::App& command, MeshOptions& options) {
  add_dir(command, options.dir);
  add_real_link_options(command, options.real_links);
  command.add_flag("!--no-recoding", options.recoding, "Keep every session on stripes");
  command.add_flag("!--no-replanning", options.replanning, "Keep the plans whatever fails");
  command
      .add_flag("--compression{true},--no-compression{false}", options.compression,
                "Compress all text, or nothing. With --compression=markup, only XML's markup")
      ->check(CLI::IsMember({"true", "false", "none", "markup", "full"}).description(""));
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
  command.add_option("--workers", options.workers, "Workers for each gateway")
      ->check(CLI::Range(1, 24))
      ->envname("RELAYMESH_LAB_WORKERS");
  command.add_option("--members", options.members, "Make each bank a group of this many gateways. It needs etcd")
      ->check(CLI::Range(1U, uint32_t{group::kMaxMembers}));
  command.add_option("--sites", options.sites.count, "Deal each bank's members in turn to this many sites")
      ->check(CLI::Range(1U, uint32_t{group::kMaxMembers}))
      ->needs("--members");
  // CLI11 takes options in the order in which they are added.
  command
      .add_flag_callback(
          "--witness", [&options] { options.sites.witness = ++options.members; }, "Add a witness, in a site of its own")
      ->needs("--sites");
  command.add_option("--site-latency-ms", options.sites.latency_ms, "One way between any two sites")
      ->check(CLI::Range(0.0, kLongestDelayMs))
      ->needs("--sites");
  command.add_option("--retention", options.retention_seconds, "Seconds that gateways keep a collected batch")
      ->check(CLI::Range(0.0, kLongestSeconds));
  command.add_option("--name-retention", options.name_retention_seconds, "Seconds that gateways keep its name")
      ->check(CLI::Range(0.0, kLongestSeconds));
  command.add_option("--receipt-retention", options.receipt_retention_seconds, "And then its receipt")
      ->check(CLI::Range(0.0, kLongestSeconds));
  command.add_option("--allocation-cache", options.allocation_cache, "A folder in which runs share their allocation");
  command.add_option("--first-port", options.first_port, "Links listen on consecutive ports from this one");
  command.add_option("--hosts", options.hosts, "Every host's IPv4 address, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::ValidIPV4);
  command.add_option("--host", options.host, "This host's place in --hosts, from 0");
  command.add_flag("--by-region", options.by_region, "Give each region its own host, whatever its load")
      ->excludes("--members");
  command.add_option("--key-seed", options.key_seed, "A secret from which every host derives the same keys");
}

Status print(const Result<std::string>& text) {
  return text.map([](const std::string& lines) { fmt::print("{}", lines); });
}

Status conclude(const Workload& workload, const Record& record, const fs::path& report_file) {
  const Report report = Report::of(workload, record);
  fmt::print("{}", summarise(report));
  std::fflush(stdout);
  if (!report_file.empty()) RM_TRY(replace_file(report_file, as_bytes(to_json(report))));
  if (!report.failures.empty()) return fail("{}", report.failures.front());
  return {};
}

void add_up(CLI::App& lab) {
  struct Arguments {
    fs::path network;
    MeshOptions mesh;
  };
  const auto given = std::make_shared<Arguments>();
  CLI::App& up = *lab.add_subcommand("up", "Start one process for each node, and return when they are ready");
  up.add_option("NETWORK", given->network, "A folder with nodes.csv, links.csv and sessions.csv")->required();
  add_mesh_options(up, given->mesh);
  on_run(up, [given]() -> Status {
    given->mesh.real_links.file = given->network / kRealLinksFile;
    RM_TRY(bring_up(given->network, given->mesh));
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
  fault
      .add_option("TARGET", given->target,
                  "A node, a member, coordinator, etcd, A>B, carrier:NAME or thinnest-cut:FROM>TO")
      ->required();
  fault.add_option("ARG", given->argument,
                   fmt::format("For misbehave: {}", fmt::join(adversary::kAllMisbehaviourNames, ", ")));
  on_run(fault, [given] { return print(request_fault(given->dir, given->action, given->target, given->argument)); });

  CLI::App& meters = *lab.add_subcommand("meters", "Print the bytes on each link so far, as JSON");
  add_dir(meters, given->dir);
  on_run(meters, [given] { return print(request_meters(given->dir)); });

  CLI::App& down = *lab.add_subcommand("down", "Stop the lab's processes");
  add_dir(down, given->dir);
  on_run(down, [given] { return request_down(given->dir); });
}

void add_as(CLI::App& lab) {
  struct Arguments {
    fs::path dir;
    std::string bank;
  };
  const auto given = std::make_shared<Arguments>();
  CLI::App& as =
      *lab.add_subcommand("as", "Run the relaymesh command that follows, such as `send`, as one of the banks");
  add_dir(as, given->dir);
  as.add_option("BANK", given->bank)->required();
  as.prefix_command();
  on_run(as, [given, &as]() -> Status {
    RM_ASSIGN(const auto variables, variables_for(given->dir, given->bank));
    for (const auto& [name, value] : variables) setenv(name.c_str(), value.c_str(), 1);
    unsetenv("RELAYMESH_TOKEN_FILE");
    return cli::become("relaymesh", as.remaining());
  });
}

void add_run(CLI::App& lab) {
  struct Arguments {
    fs::path workload, report, record;
    MeshOptions mesh;
    RunOptions run;
    std::string payload;
  };
  const auto given = std::make_shared<Arguments>();
  const CLI::Range seconds(0.0, kLongestSeconds);
  CLI::App& run = *lab.add_subcommand("run", "Start a mesh, replay a workload, check every promise, and report");
  run.add_option("WORKLOAD", given->workload, "A network's folder, with trace.csv and faults.csv")->required();
  add_mesh_options(run, given->mesh);
  run.add_option("--report", given->report, "Write the report to this file, as JSON");
  static const std::map<std::string, PayloadKind> payloads{{"random", PayloadKind::kRandom},
                                                           {"xml", PayloadKind::kXml},
                                                           {"xml-indented", PayloadKind::kIndentedXml},
                                                           {"xml-signed", PayloadKind::kSignedXml}};
  run.add_option("--payload", given->payload, "What the batches hold")->check(CLI::IsMember(payloads));
  run.add_option("--patience", given->run.patience_seconds, "Seconds after the trace that the banks keep trying")
      ->check(seconds)
      ->capture_default_str();
  run.add_flag("--exact-optimum", given->run.exact_optimum,
               "Allocate in full for every change in the faults, which can take minutes");
  run.add_option("--idle", given->run.idle_seconds, "Then meter the idle mesh for this many seconds")->check(seconds);
  run.add_option("--start-at", given->run.start_at, "When every host starts the trace, in seconds since 1970")
      ->check(CLI::Range(0.0, 1e11));
  run.add_option("--record", given->record, "Write all that this host saw to this file, for `lab merge`");
  on_run(run, [given]() -> Status {
    const bool alone = given->mesh.hosts.size() == 1;
    if (!alone && (given->record.empty() || !given->report.empty())) {
      return fail("one host of several sees only a part: give it --record, and give --report to `lab merge`");
    }
    given->mesh.real_links.file = given->workload / kRealLinksFile;
    if (!given->payload.empty()) given->run.payload = payloads.at(given->payload);
    RM_ASSIGN(const Workload workload,
              load_workload(given->workload, given->mesh.surplus, given->mesh.members, given->mesh.sites));
    RM_ASSIGN(const Record record, play(workload, given->mesh, given->run));
    if (!given->record.empty()) RM_TRY(replace_file(given->record, as_bytes(encode(record))));
    return alone ? conclude(workload, record, given->report) : Status();
  });
}

Result<Record> read_record(const fs::path& file, const Workload& workload) {
  RM_ASSIGN(const Bytes text, read_file(file, kMaxRecordBytes));
  Result<Record> record = decode_record(as_text(text));
  const Status usable = record.and_then([&](const Record& read) { return check_belongs(read, workload); });
  if (!usable) return fail("{}: {}", file.string(), usable.error().message);
  return record;
}

void add_merge(CLI::App& lab) {
  struct Arguments {
    fs::path workload, report;
    std::vector<fs::path> records;
  };
  const auto given = std::make_shared<Arguments>();
  CLI::App& command = *lab.add_subcommand("merge", "Check and report a run from the records of all its hosts");
  command.add_option("WORKLOAD", given->workload, "The workload that was run")->required();
  command.add_option("RECORD", given->records, "Each host's --record")->required();
  command.add_option("--report", given->report, "Write the report to this file, as JSON");
  on_run(command, [given]() -> Status {
    RM_ASSIGN(const Workload workload,
              load_workload(given->workload, std::nullopt, group::kMaxMembers, {group::kMaxMembers}));
    std::vector<Record> parts;
    for (const fs::path& file : given->records) {
      RM_ASSIGN(parts.emplace_back(), read_record(file, workload));
    }
    RM_ASSIGN(const Record whole, merge(std::move(parts)));
    return conclude(workload, whole, given->report);
  });
}

void add_sample(CLI::App& lab) {
  struct Arguments {
    size_t transfers = 1;
    uint64_t seed = 1;
    std::string style = "unindented";
  };
  static const std::map<std::string, XmlStyle> styles{
      {"unindented", XmlStyle::kUnindented}, {"indented", XmlStyle::kIndented}, {"signed", XmlStyle::kSigned}};
  const auto given = std::make_shared<Arguments>();
  CLI::App& command = *lab.add_subcommand("sample", "Print made-up ISO 20022 payments");
  command.add_option("--transfers", given->transfers, "How many")->check(CLI::Range(1, 100'000));
  command.add_option("--seed", given->seed, "The same one gives the same payments");
  command.add_option("--style", given->style, "How they are written")->check(CLI::IsMember(styles));
  on_run(command, [given]() -> Status {
    fmt::print("{}\n", sample_transfers(given->seed, given->transfers, styles.at(given->style)));
    return {};
  });
}

void add_node(CLI::App& lab) {
  const auto options = std::make_shared<NodeOptions>();
  const auto role = std::make_shared<std::string>();
  CLI::App& node = *lab.add_subcommand("node", "One node over emulated links. The lab starts these itself");
  node.add_option("ROLE", *role)
      ->required()
      ->check(CLI::IsMember(std::vector<std::string>(kRoleNames.begin(), kRoleNames.end())));
  node.add_option("SETTINGS", options->settings_file)->required();
  node.add_option("--map", options->map_file, "The map that the lab started with")->required();
  node.add_option("--slot", options->slot, "Its place in the lab's shared memory")->required();
  node.add_option("--member", options->member, "Its number in its bank's group");
  node.add_option("--sites", options->sites.count, "How many its bank has");
  node.add_option("--witness", options->sites.witness, "The number of its bank's witness");
  node.add_option("--site-latency-ms", options->sites.latency_ms, "One way between any two sites");
  node.add_option("--copies", options->copies, "Send at least this many full copies");
  on_run(node, [options, role] {
    options->role = static_cast<Role>(std::ranges::find(kRoleNames, *role) - kRoleNames.begin());
    return run_node(*options);
  });
}

}  // namespace

int run_command(int argc, char** argv) {
  CLI::App lab(cli::kLabDescription, "relaymesh lab");
  lab.footer(
      "Examples:\n"
      "  relaymesh lab run examples/ocean --dir /tmp/run\n"
      "  relaymesh lab up examples/ocean --dir /tmp/run\n"
      "  relaymesh lab as --dir /tmp/run london send newyork README.md\n"
      "  relaymesh lab fault --dir /tmp/run misbehave 'thinnest-cut:london>newyork' flip\n"
      "  relaymesh lab down --dir /tmp/run");
  add_up(lab);
  add_controls(lab);
  add_as(lab);
  add_run(lab);
  add_merge(lab);
  add_sample(lab);
  add_node(lab);
  return cli::run(lab, argc, argv);
}

}  // namespace relaymesh::lab
