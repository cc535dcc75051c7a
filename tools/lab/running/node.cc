#include "lab/running/node.h"

#include <fcntl.h>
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
#include "lab/running/core_watch.h"
#include "lab/running/gateway_watch.h"
#include "lab/running/priority.h"
#include "network/signed_map.h"
#include "planner/routes.h"
#include "relay/role.h"

namespace relaymesh::lab {
namespace {

constexpr Duration kWeighHeapEvery = 10s;
constexpr Duration kNoteSendingEvery = 100ms;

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

/// The lab's parts on one worker's loop. Its endpoint owns them.
struct WorkerParts {
  std::optional<Witness> own_witness;
  std::unique_ptr<adversary::BadBank> bad_bank;
  std::optional<GatewayWatch> watch;
  std::optional<CoreWatch> core_watch;
};

/// The lab's parts inside one relay or gateway. They outlive the role.
class Harness {
 public:
  Harness(io::EventLoop& loop, const Board& board, const NodeOptions& options, std::vector<Descriptor> timers)
      : loop_(loop),
        board_(board),
        options_(options),
        timers_(std::move(timers)),
        witness_(loop, board, Descriptor(Board::kInheritedSocket)),
        heap_check_(loop, [this] { weigh_heap(); }),
        sending_check_(loop, [this] { note_sending(); }) {
    heap_check_.set_after(0s);
  }

  Status run_relay() {
    const auto make_core = [this](Runtime& runtime, wire::Links& links, network::MapPtr map,
                                  network::Credentials credentials) -> std::unique_ptr<protocol::Relay> {
      attach(links, map, credentials.self);
      auto relay = adversary::BadRelay::create(runtime, *tap_, *shaper_, std::move(map), std::move(credentials));
      relay->observe(std::bind_front(&Tap::on_accepted, tap_.get()));
      relay->observe_seized(std::bind_front(&Tap::on_seized, tap_.get()));
      obey([this, &relay = *relay] { relay.set_misbehaviour(slot_->misbehaviour()); });
      relay_watch_.emplace(loop_, witness_, slot_, first_map_->network, self_,
                           [&relay = *relay] { return relay.counters(); });
      return relay;
    };
    return relay::run(loop_, options_.settings_file, {make_core, [this] { return shaper_.get(); }});
  }

  Status run_gateway() {
    const auto wrap_links = [this](wire::Links& links, const network::MapPtr& map, NodeId self) -> wire::Links& {
      attach(links, map, self);
      workers_.clear();
      attacker_.reset();
      sending_check_.cancel();
      return *tap_;
    };
    obey([this] { misbehave(); });
    const auto cut_from_members = [this](std::unique_ptr<group::Network> network) {
      return with_cuts(std::move(network), loop_, board_, options_.slot, options_.member, options_.sites);
    };
    const auto cut_from_etcd = [this](std::unique_ptr<group::Register> etcd) {
      return with_cuts(std::move(etcd), loop_, *slot_);
    };
    return gateway::run(loop_, options_.settings_file,
                        {std::bind_front(&Harness::make_endpoint, this), [this] { return shaper_.get(); },
                         cut_from_members, cut_from_etcd, wrap_links});
  }

 private:
  struct Worker {
    io::EventLoop* loop;
    std::weak_ptr<WorkerParts> parts;
  };

  std::unique_ptr<protocol::Endpoint> make_endpoint(io::EventLoop& loop, wire::Links& links,
                                                    protocol::EndpointOwner& owner, network::MapPtr map,
                                                    network::Credentials credentials,
                                                    const protocol::EndpointOptions& options) {
    const bool is_apart = &loop != &loop_;
    const auto parts = std::make_shared<WorkerParts>();
    if (is_apart)
      parts->own_witness.emplace(loop, board_, Descriptor(fcntl(Board::kInheritedSocket, F_DUPFD_CLOEXEC, 0)));
    Witness& witness = parts->own_witness ? *parts->own_witness : witness_;
    const network::Network& network = first_map_->network;
    if (is_apart && workers_.empty()) {
      attacker_ = adversary::BadBank::create(loop_, *tap_, *shaper_, owner, map, credentials);
      sending_check_.set_after(0s);
    }
    parts->bad_bank = adversary::BadBank::create(loop, links, *shaper_, owner, map, credentials);
    GatewayWatch& watch =
        parts->watch.emplace(loop, *parts->bad_bank, witness, is_apart ? nullptr : tap_.get(), network, self_);
    auto endpoint = protocol::Endpoint::create(loop, links, watch, std::move(map), std::move(credentials), options);
    endpoint->observe([this, parts, is_apart](const wire::SymbolsSummary& symbols) {
      if (!is_apart) return tap_->on_accepted(symbols);
      if (tap_->is_sampled(symbols)) loop_.post([this, symbols] { tap_->on_accepted(symbols); });
    });
    watch.start(*endpoint);
    parts->core_watch.emplace(loop, witness, workers_.empty() ? slot_ : nullptr, network, self_,
                              [&endpoint = *endpoint] { return endpoint.counters(); });
    if (options_.copies != 0) loop.post([this, &endpoint = *endpoint] { send_copies(endpoint, self_); });
    workers_.push_back({&loop, parts});
    return endpoint;
  }

  /// Workers that are apart forge their own streams, and `attacker_` writes to the links.
  void misbehave() {
    const std::optional<adversary::Misbehaviour> asked = slot_->misbehaviour();
    const bool is_for_workers = !attacker_ || asked == adversary::Misbehaviour::kForgeHistory;
    for (const auto& [loop, weak] : workers_) {
      if (weak.expired()) return;
      loop->post([weak = weak, own = is_for_workers ? asked : std::nullopt] {
        if (const auto parts = weak.lock(); parts && !parts->watch->displaced()) parts->bad_bank->set_misbehaviour(own);
      });
    }
    if (attacker_) attacker_->set_misbehaviour(asked);
  }

  /// For workers that are apart, since the tap is not on their loops.
  void note_sending() {
    sending_check_.set_after(kNoteSendingEvery);
    const double now_ms = board_.now_ms();
    Activity activity{std::max(std::exchange(sending_noted_ms_, now_ms), 0.0), now_ms};
    add_sending(activity, *tap_);
    if (activity.sending.empty()) return;
    witness_.notes().activity.push_back(std::move(activity));
    witness_.flush();
  }

  void attach(wire::Links& links, const network::MapPtr& map, NodeId self) {
    // The node's own map may be a later one, or only its view of this one.
    auto first = read_file(options_.map_file, network::kMaxSignedMapBytes).and_then(network::inspect_map);
    RM_CHECK(first);
    const bool same = map->version == first->version && map->network.sessions() == first->network.sessions() &&
                      map->network.links().size() == first->network.links().size();
    first_map_ = same ? map : std::make_shared<network::Map>(std::move(*first));
    self_ = self;
    give_way_to_hubs(board_, first_map_->network, self);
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

  void weigh_heap() {
    slot_->heap_bytes = io::heap_bytes_in_use();
    heap_check_.set_after(kWeighHeapEvery);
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
  std::unique_ptr<Doorbell> doorbell_;
  std::unique_ptr<Shaper> shaper_;
  std::unique_ptr<Tap> tap_;
  std::optional<CoreWatch> relay_watch_;
  std::vector<Worker> workers_;
  std::unique_ptr<adversary::BadBank> attacker_;
  NodeId self_{};
  double sending_noted_ms_ = board_.now_ms();
  Timer heap_check_;
  Timer sending_check_;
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
