#include "node/membership.h"

#include <malloc.h>

#include <atomic>
#include <list>
#include <utility>

#include "base/files.h"
#include "io/log.h"
#include "network/session_entry.h"
#include "network/view_delta.h"
#include "node/background_writer.h"
#include "node/hsm/token_keys.h"
#include "node/hsm/unwrapper.h"
#include "node/key_file.h"
#include "node/long_poll.h"
#include "node/map_files.h"
#include "node/operator_keys_file.h"

#include "network/authority.h"

namespace relaymesh::node {
namespace {

using Keys = std::vector<crypto::Identity>;

/// Time for a new map to be written, and for the old one to be let go.
constexpr Duration kMapSettlesAfter = 2s;

std::atomic<bool> wants_restart = false;

/// A view with no links would stop the node, so a coordinator may give one only if the operator has withdrawn its keys.
Result<SignedMap> accept_from_coordinator(const NodeSettings& settings, const Keys& keys, const KnownMaps& held,
                                          Buffer bytes) {
  RM_ASSIGN(SignedMap next, accept_map(settings, held, std::move(bytes), settings.name));
  const std::optional<NodeId> self = next.map->network.find_node(settings.name);
  if (!self)
    return fail("version {} of the map has no node named {}; ask the operator to enrol it", next.map->version,
                settings.name);
  if (next.map->view_of == network::kOutsider && holds_accepted_key(next.map->enrolment(*self), keys)) {
    return fail("version {} of the map accepts this node, but the coordinator left out its part", next.map->version);
  }
  return next;
}

/// Asks every coordinator once, and keeps the newest map that may follow `held`. Returns what went wrong.
std::string fetch_map(const NodeSettings& settings, const Keys& keys, SignedMap& held) {
  io::EventLoop loop;
  const auto clients = CoordinatorClient::create(loop, settings.coordinator, keys);
  if (!clients) return "; " + clients.error().message;
  const KnownMaps kept = inspect_kept_maps(settings);
  std::string faults;
  for (const auto& client : *clients) {
    client->call({.target = map_question(settings, held.map), .patience = 15s}, [&](Result<io::HttpResponse> response) {
      loop.stop();
      const Result<SignedMap> next = successful_body(std::move(response)).and_then([&](Buffer bytes) {
        return bytes.empty() ? held
                             : accept_from_coordinator(settings, keys, {held.map ? held.map : kept.current, kept.shown},
                                                       std::move(bytes));
      });
      if (next) held = *next;
      if (!next) faults += fmt::format("; and from {}: {}", client->url(), next.error().message);
    });
    loop.run();
  }
  return faults;
}

/// A node that has left still starts, so that its bank can read what it holds, and waits for a map that has it.
Result<SignedMap> first_map(const NodeSettings& settings, const Keys& keys) {
  const Result<SignedMap> local = load_map(settings, settings.name);
  SignedMap held = local.value_or(SignedMap());
  const auto self = [&] { return held.map ? held.map->network.find_node(settings.name) : std::nullopt; };
  if (const auto id = self(); id && !held.map->enrolment(*id).has_left()) return held;
  const std::string faults = fetch_map(settings, keys, held);
  if (self()) return held;
  if (!held.map) return fail("{}{}", local.error().message, faults);
  return fail("{}{}", find_self(*held.map, settings.name, {}).error().message, faults);
}

/// Keys from a map that is later than the current one, and could follow it.
Result<SignedMap> later_keys_of(const network::MapPtr& view, Result<SignedMap> accepted) {
  RM_ASSIGN(SignedMap later, std::move(accepted));
  if (later.map->version <= view->version || !network::keeps_places(*view, *later.map))
    return fail("version {} of the map does not follow version {}", later.map->version, view->version);
  later.bytes = network::MapViews(later.map, later.bytes).joined(network::kOutsider);
  return later;
}

Result<SignedMap> accept_keys(const NodeSettings& settings, const KnownMaps& known, Buffer bytes) {
  return later_keys_of(known.current, accept_map(settings, known, std::move(bytes), settings.name));
}

network::Credentials credentials_for(const network::Map& map, NodeId self, const Keys& keys) {
  const network::Enrolment& enrolment = map.enrolment(self);
  network::Credentials credentials{self};
  const auto& listed = enrolment.has_left() ? enrolment.parting_keys : enrolment.keys;
  std::ranges::copy_if(keys, std::back_inserter(credentials.keys),
                       [&](const crypto::Identity& key) { return std::ranges::count(listed, key.public_key()) > 0; });
  if (credentials.keys.empty()) credentials.keys = {keys.back()};
  return credentials;
}

class Member final : public Membership {
 public:
  Member(io::EventLoop& loop, NodeSettings settings, const SignedMap& first, NodeId self, Keys keys)
      : loop_(loop),
        settings_(std::move(settings)),
        keys_(std::move(keys)),
        credentials_{self},
        refusals_(first.file_was_refused ? 1 : 0),
        writer_(loop, SpareFiles(settings_.data_dir)),
        unwrapper_(loop, settings_.key_file, std::bind_front(&Member::take_unwrapped, this)),
        trim_timer_(loop, [] { ::malloc_trim(0); }) {
    later_keys_ = Buffer::copy_of(read_file(kept_keys_path(settings_), network::kMaxSignedMapBytes).value_or(Bytes()));
    keep(first);
    announce();
  }

  Status follow_coordinators(io::EventLoop& loop) {
    RM_ASSIGN(coordinators_, CoordinatorClient::create(loop, settings_.coordinator, keys_));
    for (const auto& coordinator : coordinators_) {
      polls_.emplace_back(loop, std::span(&coordinator, 1),
                          LongPoll::Subject{.name = "map",
                                            .target = [this] { return question(); },
                                            .take = [this](Buffer bytes) { return offer(std::move(bytes)); }});
    }
    return {};
  }

  [[nodiscard]] const NodeSettings& settings() const override { return settings_; }
  [[nodiscard]] const network::MapPtr& map() const override { return map_; }
  [[nodiscard]] const Buffer& signed_keys() const override { return later_keys_.empty() ? own_keys_ : later_keys_; }
  [[nodiscard]] const Buffer& signed_view() const override { return signed_view_; }
  [[nodiscard]] uint64_t keys_version() const override { return keys_version_; }
  [[nodiscard]] const network::Credentials& credentials() const override { return credentials_; }
  [[nodiscard]] std::span<const crypto::Identity> held_keys() const override { return keys_; }
  [[nodiscard]] const CoordinatorClient::List& coordinators() const override { return coordinators_; }
  void on_change(std::function<void()> listener) override { listeners_.push_back(std::move(listener)); }

  void write_metrics(io::Metrics& metrics) const override {
    metrics.gauge("map_version", "The version of the map in use.", static_cast<double>(map_->version));
    metrics.gauge("map_keys_version", "The version of the map whose keys are in use. A neighbour may show a later one.",
                  static_cast<double>(keys_version_));
    metrics.gauge("key_enrolled", "Whether the map accepts one of this node's keys.", enrolled() ? 1 : 0);
    uint64_t refusals = refusals_;
    for (const LongPoll& poll : polls_) refusals += poll.refusals();
    metrics.counter("refused_maps_total",
                    "Stale, unsigned or malformed maps, from a coordinator, a neighbour or `map_file`.",
                    static_cast<double>(refusals));
    if (polls_.empty()) return;
    metrics.gauge("coordinator_reachable", "Whether a coordinator answers.", reaches_no_coordinator() ? 0 : 1);
  }

  [[nodiscard]] bool reaches_no_coordinator() const override {
    return !polls_.empty() && std::ranges::none_of(polls_, &LongPoll::reachable);
  }

  void stop_polling() override { polls_.clear(); }

  void reload() override {
    ask_token();
    const Result<SignedMap> file = newer_map_file(settings_, known(), settings_.name);
    if (!file) {
      ++refusals_;
      io::log_warning("map_file_unusable", {{"reason", file.error().message}});
    }
    if (file && file->map && file->map->network.has(credentials_.self)) return take(*file);
    if (read_keys() || !later_keys_.empty()) announce();
    ask_afresh();
  }

  void try_next_key() override {
    const size_t held = credentials_for(*map_, credentials_.self, keys_).keys.size();
    if (held == 1) return;
    keys_passed_over_ = (keys_passed_over_ + 1) % held;
    announce();
    io::log_info("trying_other_key", {{"public_key", to_hex(credentials_.current(*map_).public_key())}});
  }

  void take_keys(NodeId neighbour, Buffer signed_keys) override {
    // A coordinator may have brought the same map meanwhile.
    const Result<network::Map> claim = network::inspect_map(signed_keys.view());
    if (claim && claim->version <= keys_version_) return;
    const Result<SignedMap> later = accept_keys(settings_, known(), std::move(signed_keys));
    const std::string name = map_->network.node(neighbour).name;
    if (!later) {
      ++refusals_;
      return io::log_warning("neighbours_keys_refused", {{"neighbour", name}, {"reason", later.error().message}});
    }
    later_keys_ = later->bytes;
    later_map_ = later->map;
    writer_.write(kept_keys_path(settings_), later_keys_);
    io::log_warning("map_behind",
                    {{"version", view_->version},
                     {"keys_version", later->map->version},
                     {"neighbour", name},
                     {"reason", "no coordinator has given this node the newest map, whose keys it now uses"}});
    read_keys();
    announce();
    ask_afresh();
  }

  void take_view(Buffer signed_view) override {
    const Result<network::Map> claim = network::inspect_map(signed_view.view());
    if (claim && claim->version <= view_->version) return;
    if (const Status taken = offer(std::move(signed_view)); !taken) {
      ++refusals_;
      io::log_warning("members_map_refused", {{"reason", taken.error().message}});
    }
  }

 private:
  [[nodiscard]] std::string question() const {
    return map_question(settings_, map_) + "&held=" + network::view_name(signed_view_.view());
  }

  [[nodiscard]] KnownMaps known() const { return {view_, later_map_}; }

  Status offer(Buffer bytes) {
    // The answer was for the keys that were proved, and the file may since have gained the one that the map lists.
    if (read_keys()) {
      announce();
      ask_afresh();
      return {};
    }
    if (network::is_view_delta(bytes.view())) {
      RM_ASSIGN(bytes, network::apply_view_delta(signed_view_.view(), bytes.view()));
    }
    RM_ASSIGN(const SignedMap next, accept_from_coordinator(settings_, keys_, known(), std::move(bytes)));
    take(next);
    return {};
  }

  void take(const SignedMap& next) {
    if (is_restarting_) return;
    io::log_info("map_changed", {{"version", next.map->version}});
    if (!network::keeps_places(*view_, *next.map)) return restart_on(next);
    keep(next);
    read_keys();
    announce();
    ask_afresh();
  }

  void restart_on(const SignedMap& next) {
    store(*next.map, network::MapViews(next.map, next.bytes).joined(credentials_.self));
    io::log_warning("restarting", {{"reason", "the new map lacks nodes that the last one had"}});
    wants_restart = is_restarting_ = true;
    loop_.stop();
  }

  void keep(const SignedMap& map) {
    view_ = map.map;
    const network::MapViews views(map.map, map.bytes);
    signed_view_ = views.joined(credentials_.self);
    own_keys_ = views.joined(network::kOutsider);
    store(*view_, signed_view_);
  }

  /// Only this node's view goes to its disk.
  void store(const network::Map& map, const Buffer& view) {
    if (const auto seen = more_keys_seen(settings_, map)) writer_.write(seen_keys_path(settings_), *seen);
    writer_.write(kept_map_path(settings_), view);
    writer_.write(map_copy_path(settings_), view);
    if (!map.network.is_relay(credentials_.self)) writer_.write(archived_map_path(settings_, map.version), view);
  }

  /// So that no coordinator answers with the map that has just come from another, or to keys that are gone.
  void ask_afresh() {
    for (LongPoll& poll : polls_) poll.restart();
  }

  /// Returns whether they changed. A token is left to `unwrapper_`.
  bool read_keys() { return !is_token_uri(settings_.key_file) && set_keys(read_private_keys(settings_.key_file)); }

  void ask_token() {
    if (is_token_uri(settings_.key_file)) unwrapper_.ask();
  }

  void take_unwrapped(const Result<std::string>& text) {
    if (!set_keys(
            text.and_then([this](const std::string& keys) { return parse_private_keys(keys, settings_.key_file); })))
      return;
    announce();
    ask_afresh();
  }

  bool set_keys(Result<Keys> keys) {
    if (!keys) io::log_error("key_file_unusable", {{"reason", keys.error().message}});
    const auto half = &crypto::Identity::public_key;
    if (!keys || std::ranges::equal(*keys, keys_, {}, half, half)) return false;
    keys_ = std::move(*keys);
    return true;
  }

  /// Later keys last until a view overtakes them, or their signer is no longer the operator.
  void compose_map() {
    map_ = view_;
    keys_version_ = view_->version;
    const SignedMap before{std::exchange(later_map_, nullptr), std::exchange(later_keys_, {})};
    if (before.bytes.empty()) return;
    Result<SignedMap> later = later_keys_of(view_, accept_kept_map(settings_, {view_}, before.bytes, settings_.name));
    // A file that cannot be read withdraws nobody.
    if (before.map && before.map->version > view_->version && !read_operator_keys(settings_.operator_key_file) &&
        before.map->enrolments.size() >= view_->enrolments.size()) {
      later = before;
    }
    if (!later) return;
    auto composed = std::make_shared<network::Map>(*view_);
    std::copy_n(later->map->enrolments.begin(), composed->enrolments.size(), composed->enrolments.begin());
    composed->entries = network::with_later_entries(view_->entries, later->map->entries);
    composed->later_quorum = network::quorum_in_force(*later->map);
    map_ = std::move(composed);
    later_map_ = later->map;
    keys_version_ = later->map->version;
    later_keys_ = later->bytes;
  }

  void announce() {
    const uint64_t version_before = keys_version_;
    compose_map();
    if (keys_version_ != version_before) keys_passed_over_ = 0;
    trim_timer_.set_after(kMapSettlesAfter);
    credentials_ = credentials_for(*map_, credentials_.self, keys_);
    if (!enrolled() || credentials_.keys.size() < map_->enrolment(credentials_.self).keys.size()) ask_token();
    for (size_t left = keys_passed_over_; left > 0 && credentials_.keys.size() > 1; --left) {
      const crypto::PublicKey first = credentials_.current(*map_).public_key();
      std::erase_if(credentials_.keys, [&](const crypto::Identity& key) { return key.public_key() == first; });
    }
    warn_if_not_enrolled();
    for (const auto& listener : listeners_) listener();
  }

  [[nodiscard]] bool enrolled() const { return holds_accepted_key(map_->enrolment(credentials_.self), keys_); }

  void warn_if_not_enrolled() const {
    if (enrolled()) return;
    io::log_error("key_not_enrolled", {{"map_version", map_->version},
                                       {"public_key", to_hex(keys_.back().public_key())},
                                       {"advice", "send the operator this public key"}});
  }

  io::EventLoop& loop_;
  bool is_restarting_ = false;
  NodeSettings settings_;
  network::MapPtr view_;  ///< As it was signed.
  network::MapPtr map_;
  Buffer signed_view_;
  Buffer own_keys_;
  Buffer later_keys_;  ///< Empty unless they are in use.
  network::MapPtr later_map_;
  uint64_t keys_version_ = 0;
  Keys keys_;  ///< All that the key file has.
  network::Credentials credentials_;
  size_t keys_passed_over_ = 0;
  std::vector<std::function<void()>> listeners_;
  uint64_t refusals_;
  BackgroundWriter writer_;
  Unwrapper unwrapper_;
  /// Reading a map takes several times its size, which would otherwise be most of an idle relay's heap.
  Timer trim_timer_;
  CoordinatorClient::List coordinators_;
  std::list<LongPoll> polls_;
};

}  // namespace

bool take_request_to_restart() { return wants_restart.exchange(false); }

Result<std::unique_ptr<Membership>> Membership::open(io::EventLoop& loop, const NodeSettings& settings,
                                                     network::NodeKind kind) {
  RM_ASSIGN(Keys keys, read_private_keys(settings.key_file));
  RM_ASSIGN(const SignedMap first, first_map(settings, keys));
  RM_ASSIGN(const NodeId self, find_self(*first.map, settings.name, kind));
  auto member = std::make_unique<Member>(loop, settings, first, self, std::move(keys));
  RM_TRY(member->follow_coordinators(loop));
  return member;
}

}  // namespace relaymesh::node
