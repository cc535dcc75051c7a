#include "link/links.h"

#include <cstring>
#include <set>

#include "base/node_table.h"
#include "io/acceptor.h"
#include "io/log.h"
#include "io/name_lookup.h"
#include "io/time_slice.h"
#include "link/neighbour.h"
#include "wire/messages.h"

namespace relaymesh::io {
namespace {

/// Datagrams from a new port are tried against the links with that host, at a few microseconds each.
constexpr double kTrialsPerSecond = 2000;
constexpr Duration kBlockedAfter = 5s;
constexpr Duration kCheckEvery = 1s;
constexpr Duration kRefusalMemory = 10min;

Result<std::shared_ptr<UdpSocket>> listen_on(const std::string& address, const std::vector<SocketAddress>& candidates,
                                             bool offload) {
  Result<std::shared_ptr<UdpSocket>> socket;
  for (const SocketAddress& local : candidates) {
    socket = UdpSocket::listen(local, offload);
    if (socket || socket.error().message == std::strerror(EADDRINUSE)) break;
  }
  if (socket) return socket;
  return fail("cannot listen on {}: {}. Check that the address is this machine's, and that the UDP port is free",
              address, socket.error().message);
}

/// `0.0.0.0` means every address, so it takes IPv6 too unless the map's address for the node is one of IPv4.
Result<std::shared_ptr<UdpSocket>> open_listening(const LinkOptions& options, const std::string& in_map) {
  const std::string& chosen = options.listen.empty() ? in_map : options.listen;
  // No one calls a member, or a node that has left the map and has no address.
  const std::string address = options.member == 0 && !chosen.empty() ? chosen : "127.0.0.1:0";
  RM_ASSIGN(auto candidates, resolve(address, Lookup::kNames));
  const auto numeric = resolve(in_map, Lookup::kNumericOnly);
  if (candidates.front().is_wildcard() && (!numeric || numeric->front().family() == AF_INET6)) {
    RM_ASSIGN(const auto any, resolve("[::]:0", Lookup::kNumericOnly));
    candidates.insert(candidates.begin(), any.front().with_port(candidates.front().port()));
  }
  return listen_on(address, candidates, options.offload);
}

class NodeLinks final : public UdpLinks {
 public:
  NodeLinks(EventLoop& loop, LinkOptions options, protocol::Keyring keyring, std::shared_ptr<UdpSocket> listening)
      : started_(loop.wall_time()),
        commons_{.loop = loop,
                 .options = std::move(options),
                 .keyring = std::move(keyring),
                 .incarnation = static_cast<uint64_t>(wire::draw_incarnation(started_, loop.random())),
                 .listening = std::move(listening),
                 .on_stranger = [this](const Arrival& arrival, const Flow& flow) { on_stranger(arrival, flow); }},
        check_(loop, [this] { check_blocked(); }),
        listen_again_(loop, [this] { follow_own_address(); }) {
    commons_.threads.resize(commons_.options.threads);
  }

  [[nodiscard]] std::optional<WallTime> started() const override { return started_; }

  void start(wire::LinkListener& listener) override {
    commons_.listener = &listener;
    if (commons_.options.shaper) commons_.shaper = commons_.options.shaper();
    commons_.heard = commons_.loop.now();
    check_buffers();
    // With room in the sockets it only adds switches: see journal/packet-path.md.
    if (commons_.statistics.small_buffers) ask_for(TimeSlice::kShort);
    watch_listening();
    follow_map();
    check_.set_after(kBlockedAfter);
  }

  void set_map(network::MapPtr map, network::Credentials credentials) override {
    const std::string old_address = own_address();
    commons_.keyring = protocol::Keyring(std::move(map), std::move(credentials));
    if (own_address() != old_address && commons_.options.member == 0) follow_own_address();
    if (commons_.listener != nullptr) follow_map();
  }

  [[nodiscard]] bool any_up() const override {
    return std::ranges::any_of(ids_, [this](NodeId id) { return neighbours_.find(id)->up(); });
  }

  [[nodiscard]] LinkStatistics statistics() const override {
    LinkStatistics statistics = commons_.statistics;
    for (const NodeId id : ids_) {
      ++statistics.neighbours;
      statistics.up += neighbours_.find(id)->up() ? 1 : 0;
      statistics.answering += neighbours_.find(id)->answers() ? 1 : 0;
      if (!neighbours_.find(id)->answers()) statistics.silent.push_back(id);
      statistics.links.push_back(neighbours_.find(id)->report());
    }
    statistics.udp_blocked = statistics.udp_blocked && statistics.up == 0;
    return statistics;
  }

  bool writable(NodeId id) override {
    Neighbour* neighbour = neighbours_.find(id);
    return neighbour != nullptr && neighbour->any_writable();
  }
  bool member_writable(NodeId id, wire::Member member) override {
    Neighbour* neighbour = neighbours_.find(id);
    return neighbour != nullptr && neighbour->writable(member);
  }
  void send(NodeId id, wire::Frame frame) override {
    if (Neighbour* neighbour = neighbours_.find(id)) neighbour->send(std::move(frame));
  }
  void close(NodeId id, std::string_view reason) override {
    if (Neighbour* neighbour = neighbours_.find(id)) neighbour->close(reason);
  }
  void set_reading(NodeId id, bool is_on) override {
    is_on ? void(commons_.unread.erase(id)) : void(commons_.unread.insert(id));
    if (Neighbour* neighbour = neighbours_.find(id)) neighbour->on_reading_changed();
  }
  [[nodiscard]] wire::LinkMeasures measures(NodeId id) const override {
    const Neighbour* neighbour = neighbours_.find(id);
    return neighbour == nullptr ? wire::LinkMeasures{} : neighbour->measures();
  }

 private:
  [[nodiscard]] const std::string& own_address() const { return commons_.map().enrolment(commons_.self()).address; }

  void check_buffers() {
    LinkStatistics& statistics = commons_.statistics;
    statistics.receive_buffer_bytes = commons_.listening->receive_buffer_bytes();
    statistics.send_buffer_bytes = commons_.listening->send_buffer_bytes();
    statistics.small_buffers = std::min(statistics.receive_buffer_bytes, statistics.send_buffer_bytes) <
                               size_t{2} * UdpSocket::kWantedBufferBytes;
    if (!statistics.small_buffers) return;
    log_warning(
        "udp_buffers_small",
        {{"receive_bytes", statistics.receive_buffer_bytes},
         {"send_bytes", statistics.send_buffer_bytes},
         {"reason", fmt::format("fast links will drop bursts, and pay to repair them: set net.core.rmem_max and "
                                "net.core.wmem_max to {} or more",
                                UdpSocket::kWantedBufferBytes)}});
  }

  void watch_listening() {
    const auto read = [this](bool, bool) {
      commons_.listening->read([this] { return commons_.loop.now(); }, commons_.on_stranger);
    };
    watch_.emplace(commons_.loop, commons_.listening->descriptor().get(), read, Watch::Urgency::kEveryTurn)
        .want(true, false);
  }

  /// Links that are up keep their own sockets.
  void follow_own_address() {
    listen_again_.cancel();
    own_lookup_.reset();
    if (own_address().empty()) return;
    if (!commons_.options.listen.empty()) {
      log_warning("listen_unchanged", {{"listen", commons_.options.listen},
                                       {"address", own_address()},
                                       {"reason", "the map gives this node a new address: check that it leads here"}});
      return;
    }
    if (const auto numeric = resolve(own_address(), Lookup::kNumericOnly)) return move_to(socket_for(*numeric));
    own_lookup_.emplace(commons_.loop, own_address(), [this](const auto& found) {
      move_to(found ? socket_for(*found) : tl::unexpected(found.error()));
    });
  }

  /// No new socket can take a port that links still use.
  Result<std::shared_ptr<UdpSocket>> socket_for(const std::vector<SocketAddress>& candidates) {
    std::erase_if(listened_, [this](const auto& old) { return old.expired() || old.lock() == commons_.listening; });
    listened_.push_back(commons_.listening);
    for (const auto& old : listened_) {
      auto socket = old.lock();
      if (socket && std::ranges::count(candidates, socket->flow().local) > 0) return socket;
    }
    return listen_on(own_address(), candidates, commons_.options.offload);
  }

  void move_to(Result<std::shared_ptr<UdpSocket>> socket) {
    if (!socket) {
      const std::string& reason = socket.error().message;
      if (std::exchange(listen_failure_, reason) != reason) log_error("listen_failed", {{"reason", reason}});
      return listen_again_.set_after(kCheckEvery);
    }
    listen_failure_.clear();
    watch_.reset();
    commons_.listening = std::move(*socket);
    choose_home();
    if (commons_.listener != nullptr) watch_listening();
    log_info("listening", {{"address", own_address()}});
  }

  void choose_home() {
    const SocketAddress& local = commons_.listening->flow().local;
    const auto in_map = resolve(own_address(), Lookup::kNumericOnly);
    commons_.home = !local.is_wildcard() ? local : in_map ? std::optional(in_map->front()) : std::nullopt;
    if (commons_.options.member != 0) commons_.home.reset();
  }

  void follow_map() {
    const network::Map& map = commons_.map();
    choose_home();
    std::vector<NodeId> wanted = map.network.neighbours(commons_.self());
    std::erase_if(wanted, [&](NodeId id) {
      return map.enrolment(id).keys.empty() || map.enrolment(commons_.self()).keys.empty();
    });
    for (const NodeId id : neighbours_.nodes()) {
      if (std::ranges::binary_search(wanted, id)) {
        neighbours_.find(id)->on_new_map();
      } else {
        std::erase(ids_, id);
        neighbours_.find(id)->leave();
        neighbours_.take(id);
      }
    }
    for (const NodeId id : wanted) neighbours_.obtain(id, commons_, id);
    ids_ = std::move(wanted);
  }

  void on_stranger(const Arrival& arrival, const Flow& flow) {
    if (const std::optional<Handshake> claim = Handshake::decode(arrival.first())) {
      Neighbour* neighbour = neighbours_.find(claim->from);
      if (claim->to != commons_.self()) return refuse("the caller wants another node: check the map's addresses");
      if (neighbour == nullptr)
        return refuse(fmt::format("the caller is no neighbour in map {}", commons_.map().version));
      return neighbour->on_claim(claim->member, arrival, flow);
    }
    // A NAT may have given a link's flow a new port. Anything else is noise, and not worth a line.
    for (const NodeId id : ids_) {
      if (neighbours_.find(id)->try_take(arrival, flow, trials_)) return;
    }
  }

  void refuse(const std::string& reason) {
    ++commons_.statistics.failed_handshakes;
    const Instant now = commons_.loop.now();
    if (now >= forget_refusals_at_) {
      refusals_.clear();
      forget_refusals_at_ = now + kRefusalMemory;
    }
    if (refusals_.insert(reason).second) log_warning("caller_refused", {{"reason", reason}});
  }

  void check_blocked() {
    const Instant now = commons_.loop.now();
    const bool any_answers = std::ranges::any_of(ids_, [this](NodeId id) { return neighbours_.find(id)->answers(); });
    if (any_answers || ids_.empty()) commons_.heard = now;
    commons_.statistics.udp_blocked = now - commons_.heard >= kBlockedAfter;
    const bool blocked = commons_.statistics.udp_blocked && !any_up();
    if (!std::exchange(logged_blocked_, blocked) && blocked) {
      log_error("udp_blocked",
                {{"port", commons_.listening->flow().local.port()},
                 {"reason", "no neighbour answers: links need UDP to each node's port, and its replies"}});
    }
    check_.set_after(any_answers ? kBlockedAfter : kCheckEvery);
  }

  WallTime started_;
  LinkCommons commons_;
  std::optional<Watch> watch_;
  /// Reading a socket's count of drops changes it.
  mutable NodeTable<Neighbour> neighbours_;
  std::vector<NodeId> ids_;
  TokenBucket trials_{kTrialsPerSecond, kTrialsPerSecond};
  std::set<std::string> refusals_;
  Instant forget_refusals_at_;
  bool logged_blocked_ = false;
  std::vector<std::weak_ptr<UdpSocket>> listened_;
  std::optional<NameLookup> own_lookup_;
  std::string listen_failure_;
  Timer check_;
  Timer listen_again_;
};

}  // namespace

Result<std::unique_ptr<UdpLinks>> UdpLinks::listen(EventLoop& loop, LinkOptions options, network::MapPtr map,
                                                   network::Credentials credentials) {
  raise_descriptor_limit();
  RM_ASSIGN(auto listening, open_listening(options, map->enrolment(credentials.self).address));
  return std::make_unique<NodeLinks>(loop, std::move(options),
                                     protocol::Keyring(std::move(map), std::move(credentials)), std::move(listening));
}

}  // namespace relaymesh::io
