#include "lab/layout.h"

#include <arpa/inet.h>

#include <algorithm>
#include <fstream>

#include "base/files.h"
#include "lab/berth_files.h"
#include "lab/placement.h"
#include "lab/slots.h"
#include "network/signed_map.h"
#include "node/key_file.h"

namespace relaymesh::lab {
namespace {

constexpr uint16_t kFirstUserPort = 1024;

/// Only a port that the node will listen on over TCP may be shared.
Result<uint16_t> hold_port(Layout& layout, const std::string& host, uint16_t port, bool shared) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  if (inet_pton(AF_INET, host.c_str(), &address.sin_addr) != 1) return fail("{:?} is not an IPv4 address", host);
  Descriptor holder(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int on = shared ? 1 : 0;
  socklen_t size = sizeof(address);
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  if (!holder.valid() || setsockopt(holder.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof(on)) != 0 ||
      bind(holder.get(), generic, size) != 0 || getsockname(holder.get(), generic, &size) != 0) {
    return cannot("bind", fmt::format("{}:{}", host, port));
  }
  layout.held_ports.push_back(std::move(holder));
  return ntohs(address.sin_port);
}

/// A UDP socket that held the port would take the node's datagrams, and keep its neighbours from hearing that it is
/// dead. So the TCP port of that number is held, which keeps other labs off it.
Result<uint16_t> hold_link_port(Layout& layout, const std::string& host, uint16_t port) {
  RM_TRY(hold_port(layout, host, port, false));
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {inet_addr(host.c_str())}};
  const Descriptor trial(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (bind(trial.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0) return port;
  return cannot("bind", fmt::format("{}:{} for UDP", host, port));
}

/// Takes the highest that is free, but none that the kernel might give to a dialling node while its owner is down.
Result<uint16_t> hold_any_link_port(Layout& layout, const std::string& host) {
  uint32_t first_ephemeral = 32768;
  uint32_t last_ephemeral = 60999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral >> last_ephemeral;
  Result<uint16_t> held = fail("no UDP port is free outside net.ipv4.ip_local_port_range: give --first-port");
  const uint32_t highest = layout.lowest_link_port - 1;
  for (uint32_t port = highest; port >= kFirstUserPort && !held; --port) {
    if (port < first_ephemeral || port > last_ephemeral) held = hold_link_port(layout, host, port);
  }
  if (held) layout.lowest_link_port = *held;
  return held;
}

/// An id may be any text, so only a plain one names its folder.
std::string folder_name(const std::string& name, size_t slot) {
  const bool plain = std::ranges::all_of(name, [](unsigned char c) { return std::isalnum(c) || c == '-' || c == '_'; });
  return plain ? name : fmt::format("node.{}", slot);
}

/// On its host's address. Every host must know it, so with several it follows from the slot.
Result<uint16_t> hold_public_port(Layout& layout, const Berth& berth, const MeshOptions& options) {
  const uint16_t port = options.first_port == 0 ? 0 : options.first_port + layout.berths.size();
  if (!berth.local) return port;
  // A member listens on its port for links over UDP, and for its group over TCP.
  if (berth.member != 0 && port != 0) return hold_port(layout, berth.host, port, true);
  if (berth.role == Role::kEtcd) return hold_port(layout, berth.host, port, true);
  return port == 0 ? hold_any_link_port(layout, berth.host) : hold_link_port(layout, berth.host, port);
}

Result<std::string> hold_address(Layout& layout, const std::string& host) {
  return hold_port(layout, host, 0, true).map([&](uint16_t port) { return fmt::format("{}:{}", host, port); });
}

Status give_addresses(Layout& layout, Berth& berth, const MeshOptions& options) {
  if (berth.role != Role::kCoordinator) {
    RM_ASSIGN(berth.link_port, hold_public_port(layout, berth, options));
  }
  const std::string own = fmt::format("{}:{}", berth.host, berth.link_port);
  if (berth.role == Role::kEtcd) berth.api_address = own;
  if (berth.member != 0) berth.group_address = own;
  if (!berth.local) return {};
  std::string& on_loopback = berth.role == Role::kEtcd ? berth.group_address : berth.api_address;
  RM_ASSIGN(on_loopback, hold_address(layout, "127.0.0.1"));
  if (berth.member != 0 && options.first_port == 0) {
    RM_ASSIGN(berth.group_address, hold_address(layout, berth.host));
  }
  return {};
}

Status add_berth(Layout& layout, Berth berth, uint32_t host, const MeshOptions& options) {
  const size_t slot = layout.berths.size();
  berth.local = host == options.host;
  berth.host = options.hosts[host];
  if (berth.member == 0) {
    berth.node = static_cast<NodeId>(slot);
    berth.folder = options.dir / "nodes" / folder_name(berth.name, slot);
    if (berth.role == Role::kGateway) berth.token = make_token();
  } else {
    berth.folder = fmt::format("{}.{}", layout.berth(berth.node).folder.string(), berth.member);
    berth.token = layout.berth(berth.node).token;
  }
  if (berth.members.empty()) RM_TRY(give_addresses(layout, berth, options));
  layout.berths.push_back(std::move(berth));
  return {};
}

Status add_members(Layout& layout, const network::Network& network, std::span<const uint32_t> placement,
                   const MeshOptions& options) {
  const auto add = [&](Berth berth) -> Status {
    if (network.find_node(berth.name))
      return fail("with --members the lab needs the id {:?} itself: rename that node", berth.name);
    return add_berth(layout, std::move(berth), placement[layout.berths.size()], options);
  };
  RM_TRY(add({std::string(kEtcdName), Role::kEtcd}));
  for (size_t i = 0; i < network.nodes().size(); ++i) {
    const auto bank = static_cast<NodeId>(i);
    for (uint32_t member = 1; member <= layout.berth(bank).members.size(); ++member) {
      RM_TRY(add({.name = fmt::format("{}.{}", network.node(bank).name, member),
                  .role = Role::kGateway,
                  .node = bank,
                  .member = member}));
    }
  }
  return {};
}

Status check_hosts(const MeshOptions& options) {
  if (options.host >= options.hosts.size()) {
    return fail("--host {} is past the end of --hosts: it counts from 0", options.host);
  }
  if (options.hosts.size() > 1 && (options.first_port == 0 || options.key_seed.empty())) {
    return fail("hosts share no files, so give each the same --first-port and --key-seed");
  }
  return {};
}

}  // namespace

std::string make_token() { return to_hex(Random::from_system().array<24>()); }

std::vector<NodeId> Layout::local_slots() const {
  std::vector<NodeId> slots;
  for (size_t i = 0; i < berths.size(); ++i) {
    if (berths[i].local && berths[i].members.empty()) slots.push_back(static_cast<NodeId>(i));
  }
  return slots;
}

Result<Layout> lay_out(const network::Network& network, const MeshOptions& options) {
  RM_TRY(check_hosts(options));
  const crypto::Key secret = crypto::sha256(as_bytes(options.key_seed.empty() ? make_token() : options.key_seed));
  const size_t hosts = options.hosts.size();
  RM_ASSIGN(const std::vector<uint32_t> placement,
            options.by_region ? place_by_region(network, hosts) : place_on_hosts(network, hosts, options.members));
  if (options.first_port + placement.size() > 65536) {
    return fail("--first-port {} leaves too few ports for {} nodes", options.first_port, placement.size());
  }

  Layout layout{.map_file = options.dir / "map"};
  std::vector<crypto::Identity> keys;
  for (const network::Node& node : network.nodes()) {
    const auto id = static_cast<NodeId>(keys.size());
    keys.emplace_back(crypto::derive_key(secret, "lab node", as_bytes(node.name)));
    Berth berth{.name = node.name,
                .role = network.is_relay(id) ? Role::kRelay : Role::kGateway,
                .public_key = keys.back().public_key()};
    if (berth.role == Role::kGateway && options.members != 0) berth.members = slots_of(network, id, options.members);
    RM_TRY(add_berth(layout, std::move(berth), placement[index(id)], options));
  }
  RM_TRY(add_berth(layout, {std::string(kCoordinatorName), Role::kCoordinator}, options.host, options));
  if (options.members != 0) RM_TRY(add_members(layout, network, placement, options));

  network::Map map{.version = kFirstMapVersion, .network = network};
  map.signed_at = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  for (const Berth& node : std::span(layout.berths).first(keys.size())) {
    const Berth& listener = node.members.empty() ? node : layout.berth(node.members.front());
    map.enrolments.push_back(
        {.address = fmt::format("{}:{}", listener.host, listener.link_port), .keys = {node.public_key}});
  }
  const crypto::Identity operator_key(crypto::derive_key(secret, "lab operator"));
  RM_TRY(node::write_private_keys(options.dir / "operator.key", {&operator_key, 1}));
  RM_TRY(node::write_public_keys(options.dir / "operator.pub", {&operator_key.public_key(), 1}));
  RM_TRY(replace_file(layout.map_file, network::sign_map(map, operator_key)));
  RM_TRY(make_folder(options.dir / "nodes"));
  RM_TRY(write_berths(layout, network, keys, options));
  return layout;
}

}  // namespace relaymesh::lab
