#include "lab/layout.h"

#include <arpa/inet.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <future>
#include <map>

#include "base/files.h"
#include "lab/fault.h"
#include "network/signed_map.h"
#include "node/key_file.h"

namespace relaymesh::lab {
namespace {

/// Each file is synced, and a disk takes many syncs at once as fast as one.
constexpr size_t kWriterThreads = 32;
/// What a relay weighs in placement, beside the Mbit/s of the banks.
constexpr double kRelayWeight = 10;

Result<uint16_t> hold_port(Layout& layout, const std::string& host, uint16_t port) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  if (inet_pton(AF_INET, host.c_str(), &address.sin_addr) != 1) return fail("{:?} is not an IPv4 address", host);
  Descriptor holder(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  socklen_t size = sizeof(address);
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  if (!holder.valid() || setsockopt(holder.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof(on)) != 0 ||
      bind(holder.get(), generic, size) != 0 || getsockname(holder.get(), generic, &size) != 0) {
    return cannot("bind", fmt::format("{}:{}", host, port));
  }
  layout.held_ports.push_back(std::move(holder));
  return ntohs(address.sin_port);
}

/// An id may be any text, so only a plain one names its folder.
std::string folder_name(const std::string& name, size_t slot) {
  const bool plain = std::ranges::all_of(name, [](unsigned char c) { return std::isalnum(c) || c == '-' || c == '_'; });
  return plain ? name : fmt::format("node.{}", slot);
}

Status add_berth(Layout& layout, Berth berth, const MeshOptions& options) {
  const size_t slot = layout.berths.size();
  const bool has_links = berth.role != Role::kCoordinator;
  if (has_links && options.first_port != 0) berth.link_port = options.first_port + slot;
  if (berth.local) {
    if (has_links) {
      RM_ASSIGN(berth.link_port, hold_port(layout, options.hosts[options.host], berth.link_port));
    }
    RM_ASSIGN(const uint16_t api_port, hold_port(layout, "127.0.0.1", 0));
    berth.api_address = fmt::format("127.0.0.1:{}", api_port);
    berth.folder = options.dir / "nodes" / folder_name(berth.name, slot);
    if (berth.role == Role::kGateway) berth.token = make_token();
  }
  layout.berths.push_back(std::move(berth));
  return {};
}

/// A JSON string is a TOML string too.
std::string quoted(const std::string& text) { return boost::json::serialize(std::string_view(text)); }

std::string gateway_tables(const MeshOptions& options) {
  std::string text =
      fmt::format("\n[planning]\nrecoding = {}\nreplanning = {}\n", options.recoding, options.replanning);
  if (options.copies != 0) text += "refining = false\n";
  text += fmt::format("\n[batches]\ncompression = {}\n", options.compression);
  if (options.retention_seconds) text += fmt::format("retention_seconds = {}\n", *options.retention_seconds);
  if (options.name_retention_seconds) {
    text += fmt::format("name_retention_seconds = {}\n", *options.name_retention_seconds);
  }
  return text;
}

std::string settings_of(const Berth& berth, const Berth& coordinator, const MeshOptions& options) {
  std::string text = "data_dir = \"data\"\noperator_key_file = \"../../operator.pub\"\nmap_file = \"../../map\"\n";
  if (berth.role == Role::kCoordinator) {
    text += fmt::format("recoding = {}\n", options.recoding);
    if (!options.allocation_cache.empty()) {
      text += fmt::format("allocation_cache_dir = {}\n", quoted(std::filesystem::absolute(options.allocation_cache)));
    }
  } else {
    text += fmt::format("name = {}\nkey_file = \"key\"\n", quoted(berth.name));
    if (berth.role == Role::kGateway && options.link_threads) {
      text += fmt::format("link_threads = {}\n", *options.link_threads);
    }
  }
  text += fmt::format("\n[api]\nlisten = {}\n", quoted(berth.api_address));
  if (!berth.token.empty()) text += fmt::format("token = {}\n", quoted(berth.token));
  // A gateway that sends copies takes its advice from the lab instead.
  if (berth.role == Role::kRelay || (berth.role == Role::kGateway && options.copies == 0)) {
    text += fmt::format("\n[coordinator]\nurl = {}\n", quoted(coordinator.api_url()));
  }
  return berth.role == Role::kGateway ? text + gateway_tables(options) : text;
}

Status write_berths(const Layout& layout, std::span<const crypto::Identity> keys, const MeshOptions& options) {
  const std::vector<NodeId> slots = layout.local_slots();
  const auto write_share = [&](size_t first) -> Status {
    for (size_t i = first; i < slots.size(); i += kWriterThreads) {
      const Berth& berth = layout.berth(slots[i]);
      const std::string settings = settings_of(berth, layout.berths.back(), options);
      RM_TRY(replace_file(berth.settings_file(), as_bytes(settings), Readers::kOwnerOnly));
      if (berth.role == Role::kCoordinator) continue;
      RM_TRY(node::write_private_keys(berth.folder / "key", keys.subspan(index(slots[i]), 1)));
    }
    return {};
  };
  std::vector<std::future<Status>> writers;
  writers.reserve(kWriterThreads);
  for (size_t i = 0; i < kWriterThreads; ++i) writers.push_back(std::async(std::launch::async, write_share, i));
  for (std::future<Status>& writer : writers) RM_TRY(writer.get());
  return {};
}

Status check_hosts(const network::Network& network, const MeshOptions& options) {
  if (options.host >= options.hosts.size()) {
    return fail("--host {} is past the end of --hosts: it counts from 0", options.host);
  }
  if (options.hosts.size() > 1 && (options.first_port == 0 || options.key_seed.empty())) {
    return fail("hosts share no files, so give each the same --first-port and --key-seed");
  }
  if (options.first_port + network.nodes().size() > 65536) {
    return fail("--first-port {} leaves too few ports for {} nodes", options.first_port, network.nodes().size());
  }
  return {};
}

}  // namespace

std::string make_token() { return to_hex(Random::from_system().array<24>()); }

std::vector<NodeId> Layout::local_slots() const {
  std::vector<NodeId> slots;
  for (size_t i = 0; i < berths.size(); ++i) {
    if (berths[i].local) slots.push_back(static_cast<NodeId>(i));
  }
  return slots;
}

std::vector<uint32_t> place_on_hosts(const network::Network& network, size_t hosts) {
  std::vector<double> weights(network.nodes().size(), kRelayWeight);
  for (const network::Session& session : network.sessions()) {
    weights[index(session.from)] += session.mbps;
    weights[index(session.to)] += session.mbps;
  }
  std::map<std::string, std::vector<size_t>> regions;
  for (size_t i = 0; i < weights.size(); ++i) regions[network.nodes()[i].region].push_back(i);

  std::vector<std::pair<double, std::vector<size_t>>> groups;
  for (const auto& [region, members] : regions) {
    if (regions.size() >= hosts) groups.emplace_back();
    for (const size_t node : members) {
      if (regions.size() < hosts) groups.emplace_back();
      groups.back().first += weights[node];
      groups.back().second.push_back(node);
    }
  }
  std::ranges::sort(groups, std::greater());
  std::vector<double> loads(hosts);
  std::vector<uint32_t> placement(weights.size());
  for (const auto& [weight, members] : groups) {
    const auto lightest = std::ranges::min_element(loads);
    *lightest += weight;
    for (const size_t node : members) placement[node] = lightest - loads.begin();
  }
  return placement;
}

Result<Layout> lay_out(const network::Network& network, const MeshOptions& options) {
  RM_TRY(check_hosts(network, options));
  const crypto::Key secret = crypto::sha256(as_bytes(options.key_seed.empty() ? make_token() : options.key_seed));
  const std::vector<uint32_t> placement = place_on_hosts(network, options.hosts.size());

  Layout layout{.map_file = options.dir / "map"};
  network::Map map{.version = kFirstMapVersion, .network = network};
  std::vector<crypto::Identity> keys;
  for (size_t i = 0; i < placement.size(); ++i) {
    const network::Node& node = network.nodes()[i];
    const Role role = node.kind == network::NodeKind::kRelay ? Role::kRelay : Role::kGateway;
    RM_TRY(add_berth(layout, {node.name, role, placement[i] == options.host}, options));
    keys.emplace_back(crypto::derive_key(secret, "lab node", as_bytes(node.name)));
    const std::string address = fmt::format("{}:{}", options.hosts[placement[i]], layout.berths.back().link_port);
    map.enrolments.push_back({.address = address, .keys = {keys.back().public_key()}});
  }
  RM_TRY(add_berth(layout, {std::string(kCoordinatorName), Role::kCoordinator}, options));

  const crypto::Identity operator_key(crypto::derive_key(secret, "lab operator"));
  RM_TRY(node::write_private_keys(options.dir / "operator.key", {&operator_key, 1}));
  RM_TRY(node::write_public_keys(options.dir / "operator.pub", {&operator_key.public_key(), 1}));
  RM_TRY(replace_file(layout.map_file, network::sign_map(map, operator_key)));
  RM_TRY(make_folder(options.dir / "nodes"));
  RM_TRY(write_berths(layout, keys, options));
  return layout;
}

}  // namespace relaymesh::lab
