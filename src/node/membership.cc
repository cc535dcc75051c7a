#include "node/membership.h"

#include <malloc.h>

#include "base/files.h"
#include "io/log.h"
#include "network/signed_map.h"
#include "node/background_writer.h"
#include "node/key_file.h"
#include "node/long_poll.h"
#include "node/map_files.h"

namespace relaymesh::node {
namespace {

/// Time for a new map to be written, and for the old one to be let go.
constexpr Duration kMapSettlesAfter = 2s;

Result<SignedMap> fetch_first_map(const NodeSettings& settings) {
  RM_ASSIGN(auto client, io::BlockingHttpClient::create(client_options(settings.coordinator)));
  RM_ASSIGN(Buffer bytes, successful_body(client.call({.target = "/v1/map", .patience = 15s})));
  RM_ASSIGN(SignedMap fetched, accept_map(settings, nullptr, std::move(bytes)));
  RM_TRY(replace_file(kept_map_path(settings), fetched.bytes.view()));
  return fetched;
}

/// The newest map at hand, or else the coordinator's, which a newly enrolled node may be the first to need.
Result<network::MapPtr> first_map(const NodeSettings& settings) {
  const auto naming_this_node = [&](const SignedMap& found) -> Result<network::MapPtr> {
    if (found.map->network.find_node(settings.name)) return found.map;
    return fail("version {} of the map has no node named {}; ask the operator to enrol it", found.map->version,
                settings.name);
  };
  Result<network::MapPtr> local = load_map(settings).and_then(naming_this_node);
  if (local || settings.coordinator.url.empty()) return local;
  return fetch_first_map(settings).and_then(naming_this_node).map_error([&](const Error& error) {
    return Error{fmt::format("{}; and from {}: {}", local.error().message, settings.coordinator.url, error.message)};
  });
}

class Member final : public Membership {
 public:
  Member(io::EventLoop& loop, NodeSettings settings, network::MapPtr map, network::Credentials credentials,
         std::unique_ptr<io::HttpClient> client)
      : settings_(std::move(settings)),
        map_(std::move(map)),
        credentials_(std::move(credentials)),
        writer_(loop),
        trim_timer_(loop, [] { ::malloc_trim(0); }),
        client_(std::move(client)) {
    trim_timer_.set_after(0s);
    warn_if_not_enrolled();
    if (!client_) return;
    poll_.emplace(loop, *client_,
                  LongPoll::Subject{.name = "map",
                                    .target = [this] { return fmt::format("/v1/map?after={}", map_->version); },
                                    .take = [this](Buffer bytes) { return take_map(std::move(bytes)); }});
  }

  [[nodiscard]] const NodeSettings& settings() const override { return settings_; }
  [[nodiscard]] const network::MapPtr& map() const override { return map_; }
  [[nodiscard]] const network::Credentials& credentials() const override { return credentials_; }
  void on_change(std::function<void()> listener) override { listeners_.push_back(std::move(listener)); }

  void write_metrics(io::Metrics& metrics) const override {
    metrics.gauge("map_version", "The version of the map in use.", static_cast<double>(map_->version));
    metrics.gauge("key_enrolled", "Whether the map accepts one of this node's keys.", enrolled() ? 1 : 0);
    if (!poll_) return;
    metrics.gauge("coordinator_reachable", "Whether the coordinator answers.", poll_->reachable() ? 1 : 0);
    metrics.counter("refused_maps_total", "Stale, unsigned or malformed maps from the coordinator.",
                    static_cast<double>(poll_->refusals()));
  }

  void reload() override {
    const Status found = load_map(settings_).and_then([this](const SignedMap& newest) {
      return newest.map->version > map_->version ? take_map(newest.bytes) : Status();
    });
    if (!found) io::log_warning("map_file_unusable", {{"reason", found.error().message}});
    if (read_keys()) announce();
  }

 private:
  Status take_map(Buffer bytes) {
    RM_ASSIGN(SignedMap next, accept_map(settings_, map_, std::move(bytes)));
    writer_.write(kept_map_path(settings_), std::move(next.bytes));
    map_ = std::move(next.map);
    io::log_info("map_changed", {{"version", map_->version}});
    read_keys();
    announce();
    trim_timer_.set_after(kMapSettlesAfter);
    return {};
  }

  /// Returns whether they changed.
  bool read_keys() {
    auto keys = read_private_keys(settings_.key_file);
    if (!keys) io::log_error("key_file_unusable", {{"reason", keys.error().message}});
    const auto half = &crypto::Identity::public_key;
    if (!keys || std::ranges::equal(*keys, credentials_.keys, {}, half, half)) return false;
    credentials_.keys = std::move(*keys);
    return true;
  }

  void announce() {
    warn_if_not_enrolled();
    for (const auto& listener : listeners_) listener();
  }

  [[nodiscard]] bool enrolled() const {
    const auto& accepted = map_->enrolment(credentials_.self).keys;
    return std::ranges::find(accepted, credentials_.current(*map_).public_key()) != accepted.end();
  }

  void warn_if_not_enrolled() const {
    if (enrolled()) return;
    io::log_error("key_not_enrolled", {{"map_version", map_->version},
                                       {"public_key", to_hex(credentials_.keys.back().public_key())},
                                       {"advice", "send the operator this public key"}});
  }

  NodeSettings settings_;
  network::MapPtr map_;
  network::Credentials credentials_;
  std::vector<std::function<void()>> listeners_;
  BackgroundWriter writer_;
  /// Reading a map takes several times its size, which would otherwise be most of an idle relay's heap.
  Timer trim_timer_;
  std::unique_ptr<io::HttpClient> client_;
  std::optional<LongPoll> poll_;
};

}  // namespace

Result<std::unique_ptr<Membership>> Membership::open(io::EventLoop& loop, const NodeSettings& settings,
                                                     network::NodeKind kind) {
  RM_ASSIGN(auto keys, read_private_keys(settings.key_file));
  RM_ASSIGN(network::MapPtr map, first_map(settings));
  const NodeId self = map->network.find_node(settings.name).value_or(NodeId{});
  if (map->network.node(self).kind != kind) {
    return fail("the map says that {} is a {}", settings.name,
                map->network.is_relay(self) ? "relay; run `relaymesh relay`" : "site; run `relaymesh gateway`");
  }
  std::unique_ptr<io::HttpClient> client;
  if (!settings.coordinator.url.empty()) {
    RM_ASSIGN(client, io::HttpClient::create(loop, client_options(settings.coordinator)));
  }
  return std::make_unique<Member>(loop, settings, std::move(map), network::Credentials{self, std::move(keys)},
                                  std::move(client));
}

}  // namespace relaymesh::node
