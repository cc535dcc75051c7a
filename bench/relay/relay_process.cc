#include "relay_process.h"

#include "base/files.h"
#include "network/signed_map.h"
#include "node/key_file.h"

namespace relaymesh::bench {
namespace {

constexpr std::string_view kSettings = R"(name = '{}'
link_threads = {}
key_file = 'key'
operator_key_file = 'operator.pub'
map_file = 'map'
data_dir = 'data'
[api]
listen = '127.0.0.1:0'
)";

std::filesystem::path write_files(const std::filesystem::path& folder, const LoopbackMap& mesh, NodeId id,
                                  size_t link_threads) {
  const crypto::Identity& operator_key = mesh.keys.front();
  RM_CHECK(node::write_private_keys(folder / "key", mesh.credentials(id).keys) &&
           node::write_public_keys(folder / "operator.pub", {&operator_key.public_key(), 1}) &&
           replace_file(folder / "map", network::sign_map(mesh.map, operator_key)) &&
           replace_file(folder / "relay.toml",
                        as_bytes(fmt::format(kSettings, mesh.map.network.node(id).name, link_threads))));
  return folder / "relay.toml";
}

}  // namespace

RelayProcess::RelayProcess(const LoopbackMap& mesh, NodeId id, size_t link_threads)
    : child_([settings = write_files(folder_.path(), mesh, id, link_threads)] {
        execl(RELAYMESH_PROGRAM, "relaymesh", "relay", settings.c_str(), nullptr);
      }) {}

void Neighbour::connect(io::EventLoop& loop, network::MapPtr map, network::Credentials credentials, size_t threads) {
  links = io::UdpLinks::listen(loop, {.threads = threads}, std::move(map), std::move(credentials)).value();
  links->start(*this);
}

}  // namespace relaymesh::bench
