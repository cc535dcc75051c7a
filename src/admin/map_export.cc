#include "admin/map_export.h"

#include "base/files.h"
#include "network/table.h"

namespace relaymesh::admin {

Status export_map(const network::Map& map, const std::filesystem::path& folder) {
  const network::Network& network = map.network;
  network::TableWriter nodes({"id", "kind", "carrier", "region", "capacity_mbps"});
  network::TableWriter enrolments({"id", "address", "public_keys", "state"});
  for (size_t place = 0; place < map.enrolments.size(); ++place) {
    const network::Node& node = network.nodes()[place];
    const network::Enrolment& enrolment = map.enrolments[place];
    if (enrolment.address.empty()) continue;
    nodes.text(node.name).text(node.kind == network::NodeKind::kSite ? "site" : "relay");
    nodes.text(node.carrier).text(node.region).number(node.capacity_mbps).end_row();
    std::string keys;
    for (const crypto::PublicKey& key : enrolment.keys) keys += (keys.empty() ? "" : " ") + to_hex(key);
    enrolments.text(node.name).text(enrolment.address).text(keys);
    enrolments.text(keys.empty() ? "revoked" : (enrolment.draining ? "draining" : "active")).end_row();
  }
  network::TableWriter links({"from", "to", "price_per_gb", "capacity_mbps", "latency_ms"});
  for (const network::Link& link : network.links()) {
    links.text(network.node(link.from).name).text(network.node(link.to).name);
    links.number(link.price_per_gb).number(link.capacity_mbps).number(link.latency_ms).end_row();
  }
  network::TableWriter sessions({"from", "to", "mbps", "z", "unit", "surplus"});
  for (const network::Session& session : network.sessions()) {
    sessions.text(network.node(session.from).name).text(network.node(session.to).name).number(session.mbps);
    sessions.whole_number(session.z).text(name_of(session.unit)).text(name_of(session.surplus)).end_row();
  }

  const auto files = {std::pair{folder / "nodes.csv", &nodes},
                      {folder / "enrolments.csv", &enrolments},
                      {folder / "links.csv", &links},
                      {folder / "sessions.csv", &sessions}};
  for (const auto& [path, table] : files) {
    if (std::error_code error; std::filesystem::exists(path, error))
      return fail("{} exists; name an empty folder", path.string());
  }
  for (const auto& [path, table] : files) RM_TRY(replace_file(path, as_bytes(table->csv())));
  return {};
}

}  // namespace relaymesh::admin
