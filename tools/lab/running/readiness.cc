#include "lab/running/readiness.h"

#include <boost/json.hpp>
#include <set>

#include "io/log.h"

namespace relaymesh::lab {
namespace {

namespace json = boost::json;

/// For each step but the allocation, which takes as long as it takes. Other hosts may start this much later.
constexpr Duration kPatience = 120s;
constexpr Duration kRetryAfter = 50ms;

/// Names what is not yet so, or is empty.
using Obstacle = std::string;

Status wait_for(Mesh& mesh, Duration patience, const std::function<Obstacle()>& look) {
  const Instant deadline = mesh.loop().now() + patience;
  for (Obstacle obstacle = look(); !obstacle.empty(); obstacle = look()) {
    RM_TRY(mesh.run_for(kRetryAfter));
    if (!mesh.crashes().empty()) return fail("{}", mesh.crashes().front());
    if (mesh.loop().now() > deadline) {
      return fail("the mesh is not ready after {:.0f} s: {}. The logs are under {}", to_seconds(patience), obstacle,
                  (mesh.options().dir / "nodes").string());
    }
  }
  return {};
}

/// Shows the answer to `look`, if it is a 200 with the JSON that `look` expects.
Obstacle ask(Mesh& mesh, NodeId slot, const std::string& target,
             const std::function<Obstacle(const json::value&)>& look) {
  const std::string& name = mesh.layout().berth(slot).name;
  const Result<io::HttpResponse> response = mesh.get(slot, target);
  if (!response) return fmt::format("{} does not answer: {}", name, response.error().message);
  if (response->status != 200) return fmt::format("{} answers {} to {}", name, response->status, target);
  try {
    return look(json::parse(response->body_text()));
  } catch (const std::exception& error) {
    return fmt::format("{} gives a malformed answer to {}: {}", name, target, error.what());
  }
}

Obstacle node_short_of(const Mesh& mesh, Stage stage) {
  for (const NodeId slot : mesh.layout().local_slots()) {
    if (mesh.processes().pid(slot) == 0 || mesh.board().node(slot).stage >= stage) continue;
    return mesh.layout().berth(slot).name + " lacks some links";
  }
  return {};
}

std::vector<Optimum> optima_in(const json::value& allocation, const network::Network& network) {
  std::vector<Optimum> optima(network.sessions().size());
  for (const json::value& entry : allocation.at("sessions").as_array()) {
    const auto from = network.find_node(entry.at("from").as_string());
    const auto to = network.find_node(entry.at("to").as_string());
    const auto session = from && to ? find_session(network, *from, *to) : std::nullopt;
    if (!session || entry.at("status") != "feasible") continue;
    optima[*session] = {true, entry.at("optimum_per_gb").to_number<double>(),
                        entry.at("optimum_link_bytes").to_number<double>()};
  }
  return optima;
}

Obstacle unready_session(const json::value& status) {
  // A long link is still shaking hands when its gateway first takes it for down, and plans avoid it until it is tested.
  for (const json::value& link : status.at("failing_links").as_array()) {
    if (link.at("fault") == "down" || link.at("fault") == "silent")
      return fmt::format("the link to {} is taken for down", serialize(link.at("to")));
  }
  for (const json::value& session : status.at("sessions").as_array()) {
    const auto name = [&] {
      return fmt::format("{} to {}", serialize(session.at("from")), serialize(session.at("to")));
    };
    if (session.at("state") == "infeasible" && session.at("advised") == false) continue;
    if (session.at("connected") == false || session.at("catching_up") == true) return name() + " has not shaken hands";
    const auto catches_up = [](const json::value& channel) { return channel.at("catching_up") == true; };
    if (const json::value* channels = session.as_object().if_contains("channels");
        channels != nullptr && std::ranges::any_of(channels->as_array(), catches_up))
      return name() + " has a channel that is not open";
    if (session.at("advised") == false) return name() + " has no advice";
    if (session.at("state") != "protected") return name() + " is " + serialize(session.at("state"));
  }
  return {};
}

/// The founder begins with every shard, and hands them on once the others have joined.
Obstacle unsettled_group(uint32_t members, const json::value& group) {
  const json::array& sites = group.at("sites").as_array();
  if (std::ranges::any_of(sites, [](const json::value& site) { return site.at("state") != "up"; }))
    return "a site has yet to catch up";
  std::set<int64_t> owners;
  for (const json::value& shard : group.at("shards").as_array()) {
    if (shard.at("copies").to_number<uint32_t>() < std::min(members, 2U)) return "a group lacks a shard's second copy";
    if (!sites.empty() && (shard.at("copies") != shard.at("wanted_copies") ||
                           shard.at("roster").as_array().size() != group.at("members").as_array().size()))
      return "a site lacks a copy or a vote";
    owners.insert(shard.at("owner").to_number<int64_t>());
  }
  return owners.size() >= std::min<size_t>(members, group.at("shards").as_array().size()) ? ""
                                                                                          : "a member owns no shard";
}

}  // namespace

Result<std::vector<Optimum>> make_ready(Mesh& mesh) {
  const NodeId coordinator = coordinator_slot(mesh.network());
  const std::vector<NodeId> slots = mesh.layout().local_slots();
  std::vector<Optimum> optima;
  RM_TRY(wait_for(mesh, 24h, [&] {
    return ask(mesh, coordinator, "/v1/allocation?wait=1", [&](const json::value& allocation) {
      optima = optima_in(allocation, mesh.network());
      return Obstacle();
    });
  }));
  // The allocation takes every core, which real nodes would not have to share.
  RM_TRY(mesh.launch(Role::kRelay));
  // Otherwise every session's first handshake would meet links that are not up yet.
  RM_TRY(wait_for(mesh, kPatience, [&] { return node_short_of(mesh, Stage::kLinkedToRelays); }));
  if (mesh.options().members != 0 && mesh.layout().berth(etcd_slot(mesh.network())).local) {
    RM_TRY(wait_for(mesh, kPatience, [&] {
      return ask(mesh, etcd_slot(mesh.network()), "/health", [](const json::value&) { return Obstacle(); });
    }));
  }
  RM_TRY(mesh.launch(Role::kGateway));
  io::log_info("nodes_started", {{"nodes", slots.size() - 1}});
  RM_TRY(wait_for(mesh, kPatience, [&] { return node_short_of(mesh, Stage::kLinked); }));

  // One of each bank.
  std::map<NodeId, NodeId> gateways;
  for (const NodeId slot : slots) {
    if (const Berth& berth = mesh.layout().berth(slot); berth.role == Role::kGateway)
      gateways.emplace(berth.node, slot);
  }
  const int64_t advisees = mesh.options().copies == 0 ? std::ssize(gateways) : 0;
  RM_TRY(wait_for(mesh, kPatience, [&] {
    return ask(mesh, coordinator, "/v1/allocation", [&](const json::value& allocation) -> Obstacle {
      const auto advised = allocation.at("gateways_advised").to_number<int64_t>();
      return advised >= advisees ? "" : fmt::format("{} of {} gateways hold the final advice", advised, advisees);
    });
  }));
  for (const auto& gateway : gateways) {
    if (const uint32_t members = mesh.options().members; members != 0) {
      const auto look = std::bind_front(unsettled_group, mesh.options().sites.witness != 0 ? members - 1 : members);
      RM_TRY(wait_for(mesh, kPatience, [&] { return ask(mesh, gateway.second, "/v1/group", look); }));
    }
    RM_TRY(wait_for(mesh, kPatience, [&] { return ask(mesh, gateway.second, "/v1/sessions", unready_session); }));
  }
  return optima;
}

}  // namespace relaymesh::lab
