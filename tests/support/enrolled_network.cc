#include "support/enrolled_network.h"

#include "base/files.h"
#include "network/signed_map.h"
#include "node/key_file.h"

namespace relaymesh::testing {

using network::NodeKind;

EnrolledNetwork::EnrolledNetwork() {
  while (keys.size() <= index(kFir)) keys.push_back(crypto::Identity::generate(random));
}

network::Map EnrolledNetwork::map(uint64_t version, double price_per_gb) const {
  std::vector<network::Node> nodes = {{"east", NodeKind::kSite, "", "london", 1000},
                                      {"west", NodeKind::kSite, "", "dublin", 1000},
                                      {"oak-1", NodeKind::kRelay, "oak", "london", 1000},
                                      {"elm-1", NodeKind::kRelay, "elm", "london", 1000},
                                      {"fir-1", NodeKind::kRelay, "fir", "dublin", 1000}};
  std::vector<network::Link> links;
  for (const NodeId relay : {kOak, kElm, kFir}) {
    links.push_back({kEast, relay, price_per_gb, 100, 1});
    links.push_back({relay, kWest, price_per_gb, 100, 1});
  }
  network::Map map{version, network::Network(std::move(nodes), std::move(links), {{kEast, kWest, 8, 1}})};
  for (const crypto::Identity& key : keys) {
    map.enrolments.push_back({fmt::format("127.0.0.1:{}", 7000 + map.enrolments.size()), {key.public_key()}});
  }
  return map;
}

Buffer EnrolledNetwork::sign(const network::Map& map) const {
  return Buffer::copy_of(network::sign_map(map, operator_key));
}

node::NodeSettings EnrolledNetwork::settings_of(NodeId id) const {
  const std::string name = map(1).network.node(id).name;
  node::NodeSettings settings{{.data_dir = folder.path() / name,
                               .operator_key_file = write("operator.pub", to_hex(operator_key.public_key())),
                               .map_file = write("first.map", as_text(sign(map(1)).view()))},
                              name,
                              folder.path() / (name + ".key")};
  RM_CHECK(node::write_private_keys(settings.key_file, std::span(&key(id), 1)));
  return settings;
}

std::filesystem::path EnrolledNetwork::write(const std::string& name, std::string_view text) const {
  RM_CHECK(replace_file(folder.path() / name, as_bytes(text)));
  return folder.path() / name;
}

}  // namespace relaymesh::testing
