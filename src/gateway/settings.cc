#include "gateway/settings.h"

#include <cmath>
#include <map>

#include "io/log.h"
#include "network/network_files.h"

namespace relaymesh::gateway {
namespace {

constexpr double kMaxRetentionSeconds = 10 * 366 * 86400.0;
constexpr int64_t kMinStoreBytes = 1024;
constexpr int64_t kMaxStoreBytes = int64_t{1} << 50;
constexpr size_t kDefaultLinkThreads = 3;
constexpr int64_t kMostWorkers = 24;
// Workers cost a tenth more processor time, so a bank has one until twice either of these.
// journal/workers-and-the-log.md has the measurements.
constexpr double kMbpsForAWorker = 1500;
constexpr double kPeersForAWorker = 64;
/// A few small batches a second. A peer that declares less counts for that share of one, since each worker repeats the
/// gateway's upkeep of the mesh's health, and peers that seldom send give it nothing else to do.
constexpr double kMbpsOfAWholePeer = 0.1;
/// With more, the control loop is the limit.
constexpr size_t kMostDefaultWorkers = 6;
/// A member's also has the copies, and routes every request.
constexpr size_t kMostDefaultWorkersOfAMember = 2;
/// With the overhead, more could take the bill past 15% over the optimum.
constexpr double kMostSpillPercent = 5;
constexpr double kMostLingerMs = 1000;
constexpr int64_t kMaxNames = 1'000'000'000;

void read_compression(node::SettingsFile& file, std::string_view key, std::string_view exceptions_key,
                      custody::CompressionChoice& choice) {
  using custody::Compression;
  choice.usual = Compression(file.choice(key, custody::kCompressionNames, static_cast<size_t>(choice.usual)));
  for (const auto& [channels, word] : file.choices(exceptions_key, custody::kCompressionNames))
    choice.exceptions[channels] = Compression(word);
}

custody::Options read_batch_options(node::SettingsFile& file) {
  const auto seconds = [&](std::string_view key, Duration fallback) {
    return from_seconds(file.number(key, to_seconds(fallback), 0, kMaxRetentionSeconds));
  };
  const auto count = [&](std::string_view key, uint64_t fallback, int64_t least, int64_t most) {
    return static_cast<uint64_t>(file.integer(key, static_cast<int64_t>(fallback), least, most));
  };
  custody::Options options;
  options.retention = seconds("batches.retention_seconds", options.retention);
  options.name_retention =
      seconds("batches.name_retention_seconds", std::max(options.name_retention, options.retention));
  if (options.name_retention < options.retention) {
    file.reject("batches.name_retention_seconds", "must not be less than batches.retention_seconds");
  }
  options.receipt_retention = seconds("batches.receipt_retention_seconds", options.receipt_retention);
  options.max_batch_bytes = count("batches.max_batch_bytes", options.max_batch_bytes, 1, custody::kMaxBatchBytes);
  options.spool_bytes = count("batches.max_spool_bytes", options.spool_bytes, kMinStoreBytes, kMaxStoreBytes);
  options.inbox_bytes = count("batches.max_inbox_bytes", options.inbox_bytes, kMinStoreBytes, kMaxStoreBytes);
  options.max_names = count("batches.max_names", options.max_names, 1, kMaxNames);
  if (!file.texts("batches.settled_peers").empty()) {
    io::log_warning("setting_ignored", {{"setting", "batches.settled_peers"},
                                        {"action",
                                         "remove it, and for each of its banks that a poll still waits for, run "
                                         "`relaymesh statement from BANK --through LAST`"}});
  }
  read_compression(file, "batches.compression", "batches.compression_to", options.compression);
  read_compression(file, "batches.accepted_compression", "batches.accepted_compression_from",
                   options.accepted_compression);
  return options;
}

protocol::EndpointOptions read_planning_options(node::SettingsFile& file) {
  protocol::EndpointOptions options;
  options.recoding = file.flag("planning.recoding", options.recoding);
  options.replanning = file.flag("planning.replanning", options.replanning);
  options.refining = file.flag("planning.refining", options.refining);
  options.spill_share = file.number("planning.spill_percent", 100 * options.spill_share, 0, kMostSpillPercent) / 100;
  options.linger = from_ms(file.number("planning.linger_ms", to_ms(options.linger), 0, kMostLingerMs));
  return options;
}

}  // namespace

size_t default_workers(const network::Network& network, NodeId self, size_t processors, bool is_member) {
  std::map<NodeId, double> peers;
  double mbps = 0;
  for (const network::Session& session : network.sessions()) {
    if (session.from != self && session.to != self) continue;
    peers[session.from == self ? session.to : session.from] += session.mbps;
    mbps += session.mbps;
  }
  double whole_peers = 0;
  for (const auto& [peer, declared] : peers) whole_peers += std::min(declared / kMbpsOfAWholePeer, 1.0);
  const double needed = std::max(std::round(mbps) / kMbpsForAWorker, std::round(whole_peers) / kPeersForAWorker);
  const size_t possible =
      std::min({is_member ? kMostDefaultWorkersOfAMember : kMostDefaultWorkers, processors / 2, peers.size()});
  return static_cast<size_t>(std::max(1.0, std::min(needed, static_cast<double>(possible))));
}

Result<Settings> load_settings(const std::filesystem::path& path) {
  RM_ASSIGN(auto file, node::SettingsFile::load(path));
  Settings settings{node::read_node_settings(file, kDefaultApiAddress, kDefaultLinkThreads), read_batch_options(file),
                    read_planning_options(file)};
  if (!settings.node.api.has_tokens()) {
    file.reject("api.token_file", "is missing: a gateway's API needs a token, even on loopback");
  }
  settings.node.api.has_peers = true;
  settings.file = path;
  settings.peers_in_metrics =
      file.integer("api.peers_in_metrics", static_cast<int64_t>(settings.peers_in_metrics), 0, network::kMaxNodes);
  if (const int64_t workers = file.integer("workers", 0, 1, kMostWorkers); workers > 0) settings.workers = workers;
  settings.group = node::read_group_settings(file, settings.node.name);
  RM_TRY(file.finish());
  return settings;
}

}  // namespace relaymesh::gateway
