#include "lab/running/node.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "adversary/bad_bank.h"
#include "base/files.h"
#include "coordinator/role.h"
#include "gateway/role.h"
#include "io/log.h"
#include "io/warm_heap.h"
#include "lab/layout.h"
#include "lab/links/member_cuts.h"
#include "lab/running/gateway_watch.h"
#include "lab/running/priority.h"
#include "network/signed_map.h"
#include "planner/routes.h"
#include "relay/role.h"

namespace relaymesh::lab {
namespace {

constexpr Duration kLinkCheckInterval = 100ms;
constexpr Duration kWeighHeapEvery = 10s;
constexpr Duration kCountDropsEvery = 1s;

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

std::vector<Descriptor> inherit_timers(const Board& board) {
  std::vector<Descriptor> timers(board.nodes().size());
  for (size_t slot = 0; slot < timers.size(); ++slot) timers[slot] = Descriptor(Board::kFirstInheritedTimer + slot);
  return timers;
}

/// The lab's parts inside one relay or gateway. They outlive the role.
class Harness {
 public:
  Harness(io::EventLoop& loop, const Board& board, const NodeOptions& options, std::vector<Descriptor> timers)
      : loop_(loop),
        board_(board),
        options_(options),
        timers_(std::move(timers)),
        witness_(loop, board, Descriptor(Board::kInheritedSocket)),
        link_check_(loop, [this] { check_links(); }),
        heap_check_(loop, [this] { weigh_heap(); }),
        drop_check_(loop, [this] { count_drops(); }) {}

  Status run_relay() {
    const auto make_core = [this](Runtime& runtime, wire::Links& links, network::MapPtr map,
                                  network::Credentials credentials) -> std::unique_ptr<protocol::Relay> {
      attach(links, map, credentials.self);
      auto relay = adversary::BadRelay::create(runtime, *tap_, *shaper_, std::move(map), std::move(credentials));
      relay->observe(std::bind_front(&Tap::on_accepted, tap_.get()));
      relay->observe_seized(std::bind_front(&Tap::on_seized, tap_.get()));
      obey([this, &relay = *relay] { relay.set_misbehaviour(slot_->misbehaviour()); });
      announce([&relay = *relay] { return relay.counters(); });
      return relay;
    };
    return relay::run(loop_, options_.settings_file, {make_core, [this] { return shaper_.get(); }});
  }

  Status run_gateway() {
    const auto make_endpoint = [this](Runtime& runtime, wire::Links& links, protocol::EndpointOwner& owner,
                                      network::MapPtr map, network::Credentials credentials,
                                      protocol::EndpointOptions options) {
      const NodeId self = credentials.self;
      attach(links, map, self);
      bad_bank_ = adversary::BadBank::create(runtime, *tap_, *shaper_, owner, map, credentials);
      obey([this] {
        if (!watch_->displaced()) bad_bank_->set_misbehaviour(slot_->misbehaviour());
      });
      watch_ = std::make_unique<GatewayWatch>(runtime, *bad_bank_, witness_, *tap_, first_map_->network, self);
      auto endpoint = protocol::Endpoint::create(runtime, *tap_, *watch_, map, std::move(credentials), options);
      endpoint->observe(std::bind_front(&Tap::on_accepted, tap_.get()));
      watch_->start(*endpoint);
      if (options_.copies != 0) loop_.post([this, self, &endpoint = *endpoint] { send_copies(endpoint, self); });
      announce([&endpoint = *endpoint] { return endpoint.counters(); });
      return endpoint;
    };
    const auto cut_from_members = [this](std::unique_ptr<group::Network> network) {
      return with_cuts(std::move(network), loop_, board_, options_.slot, options_.member, options_.sites);
    };
    const auto cut_from_etcd = [this](std::unique_ptr<group::Register> etcd) {
      return with_cuts(std::move(etcd), loop_, *slot_);
    };
    return gateway::run(loop_, options_.settings_file,
                        {make_endpoint, [this] { return shaper_.get(); }, cut_from_members, cut_from_etcd});
  }

 private:
  void attach(wire::Links& links, const network::MapPtr& map, NodeId self) {
    // The node's own map may be a later one, or only its view of this one.
    auto first = read_file(options_.map_file, network::kMaxSignedMapBytes).and_then(network::inspect_map);
    RM_CHECK(first);
    const bool same = map->version == first->version && map->network.sessions() == first->network.sessions() &&
                      map->network.links().size() == first->network.links().size();
    first_map_ = same ? map : std::make_shared<network::Map>(std::move(*first));
    self_ = self;
    give_way_to_hubs(board_, first_map_->network, self);
    unlinked_ = first_map_->network.neighbours(self);
    if (options_.slot == self)
      doorbell_ = std::make_unique<Doorbell>(loop_, board_, first_map_->network, self, timers_);
    timers_.clear();
    shaper_ = std::make_unique<Shaper>(loop_, board_, first_map_->network, self, options_.slot, doorbell_.get());
    tap_ = std::make_unique<Tap>(loop_, links, *shaper_, witness_, first_map_->network);
  }

  /// The supervisor signals each change.
  void obey(const Task& follow_board) {
    loop_.on_signals({SIGUSR1}, follow_board);
    loop_.post(follow_board);
  }

  /// The role is serving once its loop runs.
  void announce(std::function<protocol::NodeCounters()> counters) {
    counters_ = std::move(counters);
    loop_.post([this] {
      slot_->stage = Stage::kServing;
      check_links();
      weigh_heap();
      count_drops();
    });
  }

  void count_drops() {
    if (watch_ && watch_->displaced()) return;
    const double from_ms = std::exchange(drops_counted_ms_, board_.now_ms());
    for (const auto& [reason, frames] : counters_().dropped_frames) {
      const uint64_t before = std::exchange(dropped_frames_[reason], frames);
      if (frames > before && drops_counted_ms_ > 0)
        witness_.notes().drops.push_back({from_ms, drops_counted_ms_, self_, reason, frames - before});
    }
    drop_check_.set_after(kCountDropsEvery);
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
  std::vector<Descriptor> timers_;  ///< Until the doorbell has those that it needs.
  Witness witness_;
  network::MapPtr first_map_;
  NodeSlot* slot_ = &board_.node(options_.slot);
  std::vector<NodeId> unlinked_;
  std::unique_ptr<Doorbell> doorbell_;
  std::unique_ptr<Shaper> shaper_;
  std::unique_ptr<Tap> tap_;
  std::unique_ptr<adversary::BadBank> bad_bank_;
  std::unique_ptr<GatewayWatch> watch_;
  std::function<protocol::NodeCounters()> counters_;
  NodeId self_{};
  std::map<std::string, uint64_t> dropped_frames_;
  double drops_counted_ms_ = board_.now_ms();
  Timer link_check_;
  Timer heap_check_;
  Timer drop_check_;
};

}  // namespace

Status run_node(const NodeOptions& options) {
  RM_ASSIGN(const std::unique_ptr<Board> board, Board::inherit());
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != board->header().supervisor_pid) return fail("the lab's supervisor has ended");

  std::vector<Descriptor> timers = inherit_timers(*board);
  if (options.role == Role::kEtcd || options.role == Role::kCoordinator) timers.clear();
  if (options.role == Role::kEtcd) {
    board->node(options.slot).stage = Stage::kLinked;
    execlp("etcd", "etcd", "--config-file", options.settings_file.c_str(), nullptr);
    return cannot("start", "etcd, which Debian's etcd-server has");
  }

  io::EventLoop loop;
  if (options.role == Role::kCoordinator) {
    loop.post([&] { board->node(options.slot).stage = Stage::kLinked; });
    return coordinator::run(loop, options.settings_file);
  }
  Harness harness(loop, *board, options, std::move(timers));
  if (options.role == Role::kRelay) give_way_to_gateways(*board);
  return options.role == Role::kRelay ? harness.run_relay() : harness.run_gateway();
}

}  // namespace relaymesh::lab
