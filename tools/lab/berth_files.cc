#include "lab/berth_files.h"

#include <boost/json/serialize.hpp>
#include <future>

#include "base/files.h"
#include "lab/slots.h"
#include "node/key_file.h"

namespace relaymesh::lab {
namespace {

/// Each file is synced, and a disk takes many syncs at once as fast as one.
constexpr size_t kWriterThreads = 32;

/// A JSON string is a TOML string too.
std::string quoted(const std::string& text) { return boost::json::serialize(std::string_view(text)); }

std::string gateway_tables(const MeshOptions& options) {
  std::string text =
      fmt::format("\n[planning]\nrecoding = {}\nreplanning = {}\n", options.recoding, options.replanning);
  if (options.copies != 0) text += "refining = false\n";
  text += "\n[batches]\n";
  if (const std::string& word = options.compression; !word.empty())
    text += fmt::format("compression = {}\n", word == "true" || word == "false" ? word : quoted(word));
  if (options.retention_seconds) text += fmt::format("retention_seconds = {}\n", *options.retention_seconds);
  if (options.name_retention_seconds) {
    text += fmt::format("name_retention_seconds = {}\n", *options.name_retention_seconds);
  }
  if (options.receipt_retention_seconds) {
    text += fmt::format("receipt_retention_seconds = {}\n", *options.receipt_retention_seconds);
  }
  return text;
}

std::string settings_of_etcd(const Berth& etcd) {
  return fmt::format(
      "data-dir: {0}\nlisten-client-urls: {1}\nadvertise-client-urls: {1}\nlisten-peer-urls: {2}\n"
      "initial-advertise-peer-urls: {2}\ninitial-cluster: default={2}\nheartbeat-interval: 50\nelection-timeout: 250\n"
      "enable-grpc-gateway: true\n",
      quoted(etcd.data_dir()), etcd.api_url(), "http://" + etcd.group_address);
}

std::string settings_of(const Berth& berth, const Layout& layout, const network::Network& network,
                        const MeshOptions& options) {
  if (berth.role == Role::kEtcd) return settings_of_etcd(berth);
  std::string text = "data_dir = \"data\"\noperator_key_file = \"../../operator.pub\"\nmap_file = \"../../map\"\n";
  if (berth.role == Role::kCoordinator) {
    text += fmt::format("recoding = {}\n", options.recoding);
    if (!options.allocation_cache.empty()) {
      text += fmt::format("allocation_cache_dir = {}\n", quoted(std::filesystem::absolute(options.allocation_cache)));
    }
  } else {
    text += fmt::format("name = {}\nkey_file = \"key\"\n", quoted(layout.berth(berth.node).name));
    if (berth.member != 0) text += fmt::format("listen = \"{}:{}\"\n", options.hosts[options.host], berth.link_port);
    if (berth.role == Role::kGateway && options.link_threads) {
      text += fmt::format("link_threads = {}\n", *options.link_threads);
    }
    if (berth.role == Role::kGateway && options.workers) text += fmt::format("workers = {}\n", *options.workers);
  }
  text += fmt::format("\n[api]\nlisten = {}\n", quoted(berth.api_address));
  if (!berth.token.empty()) text += fmt::format("token = {}\n", quoted(berth.token));
  // A gateway that sends copies takes its advice from the lab instead.
  if (berth.role == Role::kRelay || (berth.role == Role::kGateway && options.copies == 0)) {
    text += fmt::format("\n[coordinator]\nurl = {}\n", quoted(layout.berth(coordinator_slot(network)).api_url()));
  }
  if (berth.member != 0) {
    text += fmt::format("\n[group]\nmember = {}\nlisten = {}\netcd = [{}]\nallow_plain_etcd = true\n", berth.member,
                        quoted(berth.group_address), quoted(layout.berth(etcd_slot(network)).api_url()));
  }
  return berth.role == Role::kGateway ? text + gateway_tables(options) : text;
}

}  // namespace

Status write_berths(const Layout& layout, const network::Network& network, std::span<const crypto::Identity> keys,
                    const MeshOptions& options) {
  const std::vector<NodeId> slots = layout.local_slots();
  const auto write_share = [&](size_t first) -> Status {
    for (size_t i = first; i < slots.size(); i += kWriterThreads) {
      const Berth& berth = layout.berth(slots[i]);
      const std::string settings = settings_of(berth, layout, network, options);
      RM_TRY(replace_file(berth.settings_file(), as_bytes(settings), Readers::kOwnerOnly));
      if (!has_links(berth.role)) continue;
      RM_TRY(node::write_private_keys(berth.folder / "key", keys.subspan(index(berth.node), 1)));
    }
    return {};
  };
  std::vector<std::future<Status>> writers;
  writers.reserve(kWriterThreads);
  for (size_t i = 0; i < kWriterThreads; ++i) writers.push_back(std::async(std::launch::async, write_share, i));
  for (std::future<Status>& writer : writers) RM_TRY(writer.get());
  return {};
}

}  // namespace relaymesh::lab
