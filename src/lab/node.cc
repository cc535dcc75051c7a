#include "lab/node.h"

#include <sys/resource.h>

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "base/files.h"
#include "coordinator/role.h"
#include "gateway/role.h"
#include "io/log.h"
#include "io/warm_heap.h"
#include "lab/gateway_watch.h"
#include "lab/layout.h"
#include "network/signed_map.h"
#include "planner/routes.h"
#include "relay/role.h"

namespace relaymesh::lab {
namespace {

constexpr int kRelayNiceness = 6;

constexpr Duration kLinkCheckInterval = 100ms;
constexpr Duration kWeighHeapEvery = 10s;

/// Full copies are stripes of one source symbol.
planner::Advice advise_copies(const network::Network& network, const network::Session& session, uint32_t copies) {
  const size_t count = std::max(copies, session.z + 1);
  std::vector<planner::Stripe> stripes;
  for (planner::Route& route : planner::disjoint_routes(network, {session.from, session.to, count, session.unit})) {
    stripes.push_back({std::move(route), 1});
  }
  return {.from = session.from,
          .to = session.to,
          .reserved_mbps = session.mbps,
          .plans = {planner::plan_of_stripes(1, std::move(stripes))}};
}

/// The lab's parts inside one relay or gateway. They outlive the role.
class Harness {
 public:
  Harness(io::EventLoop& loop, const Board& board, const NodeOptions& options)
      : loop_(loop),
        board_(board),
        options_(options),
        witness_(loop, board, Descriptor(Board::kInheritedSocket)),
        link_check_(loop, [this] { check_links(); }),
        heap_check_(loop, [this] { weigh_heap(); }) {}

  Status run_relay() {
    const auto make_core = [this](Runtime& runtime, wire::Links& links, network::MapPtr map,
                                  network::Credentials credentials) -> std::unique_ptr<protocol::Relay> {
      attach(links, map, credentials.self);
      auto relay = adversary::BadRelay::create(runtime, *tap_, *shaper_, std::move(map), std::move(credentials));
      const Task obey = [this, &relay = *relay] { relay.set_misbehaviour(slot_->misbehaviour()); };
      loop_.on_signals({SIGUSR1}, obey);
      announce([&relay = *relay] { return relay.counters(); });
      loop_.post(obey);
      return relay;
    };
    return relay::run(loop_, options_.settings_file, {make_core, stream_wrapper()});
  }

  Status run_gateway() {
    const auto make_endpoint = [this](Runtime& runtime, wire::Links& links, protocol::EndpointOwner& owner,
                                      network::MapPtr map, network::Credentials credentials,
                                      protocol::EndpointOptions options) {
      const NodeId self = credentials.self;
      attach(links, map, self);
      watch_ = std::make_unique<GatewayWatch>(runtime, owner, witness_, *tap_, first_map_->network, self);
      auto endpoint = protocol::Endpoint::create(runtime, *tap_, *watch_, map, std::move(credentials), options);
      watch_->start(*endpoint);
      if (options_.copies != 0) loop_.post([this, self, &endpoint = *endpoint] { send_copies(endpoint, self); });
      announce([&endpoint = *endpoint] { return endpoint.counters(); });
      return endpoint;
    };
    return gateway::run(loop_, options_.settings_file, {make_endpoint, stream_wrapper()});
  }

 private:
  io::StreamWrapper stream_wrapper() {
    return [this](io::EventLoop&, NodeId neighbour, std::unique_ptr<io::Stream> socket) {
      return shaper_->wrap(neighbour, std::move(socket));
    };
  }

  void attach(wire::Links& links, const network::MapPtr& map, NodeId self) {
    first_map_ = map;
    if (map->version != kFirstMapVersion) {
      auto first = read_file(options_.map_file, network::kMaxSignedMapBytes).and_then(network::inspect_map);
      RM_CHECK(first);
      first_map_ = std::make_shared<network::Map>(std::move(*first));
    }
    slot_ = &board_.node(self);
    unlinked_ = first_map_->network.neighbours(self);
    shaper_ = std::make_unique<Shaper>(loop_, board_, first_map_->network, self);
    tap_ = std::make_unique<Tap>(links, *shaper_, witness_, first_map_->network);
  }

  /// The role is serving once its loop runs.
  void announce(std::function<protocol::NodeCounters()> counters) {
    counters_ = std::move(counters);
    loop_.post([this] {
      slot_->stage = Stage::kServing;
      check_links();
      weigh_heap();
    });
  }

  void weigh_heap() {
    slot_->heap_bytes = io::heap_bytes_in_use();
    heap_check_.set_after(kWeighHeapEvery);
  }

  void check_links() {
    if (watch_ && watch_->displaced()) return;
    for (const protocol::LinkCounters& link : counters_().links) {
      if (link.up) std::erase(unlinked_, link.neighbour);
    }
    const auto is_relay = [&](NodeId id) { return first_map_->network.is_relay(id); };
    if (std::ranges::none_of(unlinked_, is_relay))
      slot_->stage = unlinked_.empty() ? Stage::kLinked : Stage::kLinkedToRelays;
    if (!unlinked_.empty() && board_.now_ms() < 0) link_check_.set_after(kLinkCheckInterval);
  }

  void send_copies(protocol::Endpoint& endpoint, NodeId self) const {
    const network::Network& network = first_map_->network;
    for (const network::Session& session : network.sessions()) {
      if (session.from != self) continue;
      if (const Status taken = endpoint.advise(advise_copies(network, session, options_.copies)); !taken) {
        io::log_warning("copies_refused", {{"to", network.node(session.to).name}, {"reason", taken.error().message}});
      }
    }
  }

  io::EventLoop& loop_;
  const Board& board_;
  const NodeOptions& options_;
  Witness witness_;
  network::MapPtr first_map_;
  NodeSlot* slot_ = nullptr;
  std::vector<NodeId> unlinked_;
  std::unique_ptr<Shaper> shaper_;
  std::unique_ptr<Tap> tap_;
  std::unique_ptr<GatewayWatch> watch_;
  std::function<protocol::NodeCounters()> counters_;
  Timer link_check_;
  Timer heap_check_;
};

}  // namespace

Status run_node(const NodeOptions& options) {
  RM_ASSIGN(const std::unique_ptr<Board> board, Board::inherit());
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != board->header().supervisor_pid) return fail("the lab's supervisor has ended");

  io::EventLoop loop;
  if (options.role == Role::kCoordinator) {
    loop.post([&] { board->nodes().back().stage = Stage::kLinked; });
    return coordinator::run(loop, options.settings_file);
  }
  Harness harness(loop, *board, options);
  // On machines of their own they would not compete. Here a busy gateway's thread would get no more of a crowded
  // processor than each of hundreds of relays.
  if (options.role == Role::kRelay) setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kRelayNiceness);
  return options.role == Role::kRelay ? harness.run_relay() : harness.run_gateway();
}

}  // namespace relaymesh::lab
