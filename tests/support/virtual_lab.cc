#include "support/virtual_lab.h"

#include <utility>

#include "base/codec.h"
#include "coordinator/allocation_cache.h"
#include "planner/baselines.h"
#include "planner/thinnest_cut.h"
#include "protocol/lanes/demultiplexer.h"
#include "protocol/lanes/multiplexer.h"

namespace relaymesh::testing {
namespace {

constexpr Duration kSettle = 4s;
constexpr int kGatewayThreads = 4;
constexpr Duration kSync = 2ms;
/// About what a real status takes, with its signatures.
constexpr size_t kReceiptBytes = 110;
/// A node that limps is alive, and answers.
constexpr double kLeastLimpingMbps = 2;
// As in the lab.
constexpr Duration kLookEvery = 100ms;
constexpr Duration kLookSoon = 5ms;
constexpr Duration kLeastTimeOnVictims = 1s;

Buffer zeros(uint64_t most) {
  static const Buffer all = Buffer::copy_of(Bytes(1 << 20));
  return all.slice(0, std::min<uint64_t>(most, all.size()));
}

}  // namespace

planner::Allocation allocation_for(const network::Network& network, const coordinator::PlanningSettings& settings) {
  const network::Map map{.version = 1, .network = network, .enrolments{network.nodes().size(), {.keys = {{}}}}};
  if (auto cached = coordinator::find_cached(settings, map)) return std::move(cached->allocation);
  coordinator::PricedAllocation priced{planner::allocate(network)};
  if (settings.cache_dir.empty()) return std::move(priced.allocation);
  const planner::PricedGraph graph(network, {});
  for (const network::Session& session : network.sessions())
    priced.three_copies_per_gb.push_back(planner::baselines(graph, session).three_copies_per_gb);
  std::ignore = coordinator::cache(settings, map, priced);
  return std::move(priced.allocation);
}

/// Both ends of one channel. A status counts the batches that have arrived whole, and stands for their receipts.
class VirtualLab::Stream : public protocol::StreamSource, public protocol::StreamSink {
 public:
  Stream(VirtualLab& lab, bool is_named, bool is_instant) : lab_(lab), is_named_(is_named), is_instant_(is_instant) {}

  void submit(lab::BatchIndex batch) {
    offered_ += lab_.workload_.batches[batch].bytes;
    batches_.emplace_back(batch, offered_);
    on_room();
    if (sending_ != nullptr) sending_->await_status(true);
  }
  [[nodiscard]] bool is_done() const { return receipts_ == batches_.size(); }

  void on_open(protocol::SendChannel& channel) override {
    sending_ = &channel;
    written_ = delivered_;
    // A lane opens with its first question.
    if (is_named_) channel.ask({}, 0, [](ByteView) {});
    on_room();
  }
  void on_open(protocol::ReceiveChannel& channel) override { receiving_ = &channel; }
  void on_close() override {
    sending_ = nullptr;
    receiving_ = nullptr;
  }

  void on_room() override {
    while (sending_ != nullptr && written_ < offered_ && sending_->room() > 0) {
      const Buffer piece = zeros(offered_ - written_);
      written_ += piece.size();
      sending_->write(piece, offered_ - written_);
    }
  }

  void on_data(Buffer bytes) override {
    delivered_ += bytes.size();
    lab_.delivered_bytes += bytes.size();
    receiving_->consumed(bytes.size());
    const size_t before = arrived_;
    while (arrived_ < batches_.size() && batches_[arrived_].second <= delivered_) ++arrived_;
    if (arrived_ == before) return;
    lab_.mesh_.time.schedule(lab_.mesh_.time.now() + kSync, [this, count = arrived_] {
      using enum protocol::Urgency;
      if (receiving_ != nullptr)
        receiving_->set_status(Writer().varint(count).raw(Bytes(kReceiptBytes)).take(),
                               is_instant_ ? kAwaited : kUrgent);
    });
  }

  void on_status(ByteView status) override {
    for (const uint64_t count = Reader(status).varint(); receipts_ < count; ++receipts_) {
      lab_.record_.submissions[batches_[receipts_].first].receipt_ms = lab_.now_ms();
    }
    sending_->await_status(!is_done());
  }

  void on_question(ByteView /*question*/, std::function<void(Bytes)> answer) override { answer({}); }

 private:
  VirtualLab& lab_;
  bool is_named_;
  bool is_instant_;
  protocol::SendChannel* sending_ = nullptr;
  protocol::ReceiveChannel* receiving_ = nullptr;
  std::vector<std::pair<lab::BatchIndex, uint64_t>> batches_;  ///< With where each ends.
  uint64_t offered_ = 0;
  uint64_t written_ = 0;
  uint64_t delivered_ = 0;
  size_t arrived_ = 0;
  size_t receipts_ = 0;
};

/// With only its unnamed channel, the stream lies on the transport itself.
class VirtualLab::Session {
 public:
  Session(VirtualLab& lab, const network::Session& terms) : terms_(terms) {
    streams_.try_emplace("", lab, false, false);
    for (const std::string& name : terms.channels) streams_.try_emplace(name, lab, true, terms.is_instant(name));
  }

  Stream& stream(const std::string& channel) { return streams_.at(channel); }
  protocol::StreamSource& source(Runtime& runtime) {
    if (terms_.channels.empty()) return stream("");
    multiplexer_.emplace(runtime);
    for (auto& [name, stream] : streams_) multiplexer_->set_source(name, &stream);
    return *multiplexer_;
  }
  protocol::StreamSink& sink(Runtime& runtime) {
    if (terms_.channels.empty()) return stream("");
    demultiplexer_.emplace(runtime, parking_);
    for (auto& [name, stream] : streams_) demultiplexer_->set_sink(name, &stream);
    return *demultiplexer_;
  }
  [[nodiscard]] bool is_done() const {
    return std::ranges::all_of(streams_, [](const auto& named) { return named.second.is_done(); });
  }

  std::optional<lab::SessionView> view;
  uint64_t acknowledged_bytes = 0;
  std::optional<protocol::Hold> held_by;

 private:
  const network::Session& terms_;
  std::map<std::string, Stream> streams_;
  protocol::SharedBudget parking_{0, 0};
  std::optional<protocol::Multiplexer> multiplexer_;
  std::optional<protocol::Demultiplexer> demultiplexer_;
};

class VirtualLab::Bank : public protocol::EndpointOwner {
 public:
  Bank(VirtualLab& lab, NodeId id)
      : node(lab.mesh_.spawn(id)),
        endpoint(
            protocol::Endpoint::create(node, node, *this, lab.mesh_.map(), lab.mesh_.credentials(id), lab.options_)),
        lab_(lab),
        look_timer_(node, [&lab, id] { lab.look(id); }) {
    node.start(*endpoint);
  }

  protocol::StreamSource& source_for(NodeId to) override { return session(node.id(), to).source(node); }
  protocol::StreamSink& sink_for(NodeId from) override { return session(from, node.id()).sink(node); }
  void on_session_state(NodeId /*to*/, protocol::SessionState /*state*/) override { look_timer_.set_within(kLookSoon); }
  void on_replanned(NodeId /*to*/, Duration /*took*/) override { look_timer_.set_within(kLookSoon); }
  void on_displaced() override {}

  VirtualNode& node;
  std::unique_ptr<protocol::Endpoint> endpoint;

 private:
  Session& session(NodeId from, NodeId to) {
    return lab_.sessions_[lab::find_session(lab_.workload_.network, from, to).value()];
  }

  VirtualLab& lab_;
  Timer look_timer_;
};

VirtualLab::VirtualLab(const lab::Workload& workload, const planner::Allocation& allocation, uint64_t seed,
                       protocol::EndpointOptions options, std::optional<PacketFaults> packets)
    : workload_(workload),
      options_(options),
      mesh_(workload.network, seed, packets),
      start_(mesh_.time.now() + 2 * kSettle) {
  for (const planner::Verdict& verdict : allocation.verdicts) {
    sessions_.emplace_back(*this, workload.network.sessions()[sessions_.size()]);
    record_.optima.push_back({.feasible = verdict.advice.has_value()});
  }
  const size_t nodes = workload.network.nodes().size();
  for (size_t node = 0; node < nodes; ++node) {
    if (workload.network.is_relay(static_cast<NodeId>(node))) start(static_cast<NodeId>(node));
  }
  mesh_.time.run_for(kSettle);
  for (size_t node = 0; node < nodes; ++node) {
    const auto id = static_cast<NodeId>(node);
    if (!workload.network.is_relay(id)) banks_[id] = std::make_unique<Bank>(*this, id);
  }
  for (const planner::Verdict& verdict : allocation.verdicts) {
    if (verdict.advice) RM_CHECK(banks_.at(verdict.advice->from)->endpoint->advise(*verdict.advice).has_value());
  }
  mesh_.time.run_for(kSettle);
  mesh_.on_send = [this](const VirtualNode& from, NodeId to, const wire::Frame& frame) { meter(from, to, frame); };
}

VirtualLab::~VirtualLab() {
  for (auto& [id, relay] : relays_) relay.node->kill(true);
  for (auto& [id, bank] : banks_) bank->node.kill(true);
}

void VirtualLab::start(NodeId relay) {
  VirtualNode& node = mesh_.spawn(relay);
  if (crowded_.contains(relay)) node.move_to(machine_);
  if (starved_.contains(relay)) node.move_to(starved_.at(relay));
  relays_[relay] = {&node, adversary::BadRelay::create(node, node, node, mesh_.map(), mesh_.credentials(relay))};
  node.start(*relays_[relay].core);
}

void VirtualLab::crowd(const std::vector<std::string>& places, double cores, bool only_relays) {
  machine_.cores = cores;
  const auto joins = [&](NodeId id) {
    const network::Node& node = mesh_.network().node(id);
    return std::ranges::count(places, node.region) + std::ranges::count(places, node.name) > 0 &&
           crowded_.insert(id).second;
  };
  for (const auto& [id, relay] : relays_) {
    if (joins(id)) relay.node->move_to(machine_);
  }
  for (const auto& [id, bank] : banks_) {
    if (!only_relays && joins(id)) bank->node.move_to(machine_, kGatewayThreads);
  }
}

void VirtualLab::narrow(NodeId node, double share) {
  for (const NodeId to : mesh_.network().neighbours(node)) {
    const double mbps = std::max(share * sent_bytes_[{node, to}] * 8e-3 / now_ms(), kLeastLimpingMbps);
    const double rented_mbps = mesh_.network().link(*mesh_.network().link_between(node, to)).capacity_mbps;
    mesh_.set_width(node, to, share < 1 ? std::min(mbps / rented_mbps, 1.0) : 1);
  }
}

void VirtualLab::starve(NodeId node, double share) {
  const auto [machine, is_new] = starved_.try_emplace(node);
  if (is_new) (relays_.contains(node) ? *relays_.at(node).node : banks_.at(node)->node).move_to(machine->second);
  double bytes = 0;
  for (const NodeId other : mesh_.network().neighbours(node))
    bytes += sent_bytes_[{node, other}] + sent_bytes_[{other, node}];
  const double mbps = std::max(share * bytes * 8e-3 / now_ms(), 10 * kLeastLimpingMbps);
  machine->second.seconds_per_byte = share < 1 ? 8e-6 / mbps : VirtualMachine().seconds_per_byte;
}

void VirtualLab::meter(const VirtualNode& from, NodeId to, const wire::Frame& frame) {
  const auto relay = relays_.find(from.id());
  if (relay != relays_.end() &&
      std::exchange(relay->second.unplanned_bytes, from.unplanned_bytes) != from.unplanned_bytes)
    return;
  const network::Link& link = mesh_.network().link(*mesh_.network().link_between(from.id(), to));
  dollars += link.price_per_gb * static_cast<double>(frame.size() + wire::kLinkOverheadBytes) / 1e9;
  ++frames;
  sent_bytes_[{from.id(), to}] += static_cast<double>(frame.size());
  if (on_billed) on_billed(link, frame);
  if (crowded_.contains(to) && !wire::summarise(frame.head)) ++crowded_control_frames;
}

lab::Record VirtualLab::run(Duration patience) {
  look_at_all();
  for (const auto& [at_ms, fault] : workload_.faults)
    mesh_.time.schedule(start_ + from_ms(at_ms), [this, &fault = fault] { play(fault); });
  for (lab::BatchIndex batch = 0; batch < workload_.batches.size(); ++batch) {
    mesh_.time.run_for(start_ + from_ms(workload_.batches[batch].due_ms) - mesh_.time.now());
    record_.submissions.push_back({.batch = batch, .accepted = true});
    sessions_[workload_.batches[batch].session].stream(workload_.batches[batch].channel).submit(batch);
  }
  const Instant end = mesh_.time.now() + patience;
  while (mesh_.time.now() < end && !std::ranges::all_of(sessions_, &Session::is_done)) mesh_.time.run_for(kLookEvery);
  record_.hosts.push_back({.closed_ms = now_ms()});
  return record_;
}

std::vector<protocol::SessionReport> VirtualLab::reports() const {
  std::vector<protocol::SessionReport> reports;
  for (const auto& [id, bank] : banks_) lab::append(reports, bank->endpoint->sessions());
  return reports;
}

uint64_t VirtualLab::shed_frames() const {
  uint64_t shed = 0;
  for (const auto& [id, relay] : relays_) shed += relay.core->counters().dropped_frames["shed"];
  for (const auto& [id, bank] : banks_) shed += bank->endpoint->counters().dropped_frames["shed"];
  return shed;
}

void VirtualLab::play(const lab::Fault& fault) {
  if (const auto* cut = std::get_if<lab::ThinnestCutOf>(&fault.target)) {
    pursuits_[cut->session].fault = fault;
    pursue(cut->session, pursuits_[cut->session]);
  } else if (const auto* nodes = std::get_if<std::vector<NodeId>>(&fault.target)) {
    for (const NodeId node : *nodes) {
      if (relays_.contains(node)) act(fault, node);
    }
  }
}

void VirtualLab::act(const lab::Fault& fault, NodeId relay) {
  using lab::Action;
  for (lab::Spell& spell : record_.spells) {
    if (spell.place == index(relay)) spell.until_ms = std::min(spell.until_ms, now_ms());
  }
  if (lab::remedy(fault.action))
    record_.spells.push_back({false, static_cast<uint32_t>(index(relay)), std::string(fault.name()), false, now_ms()});

  VirtualNode& node = *relays_.at(relay).node;
  if (fault.action == Action::kKill || fault.action == Action::kWipe) node.kill();
  if (fault.action == Action::kStart && !node.alive()) start(relay);
  if (fault.action == Action::kPause) node.pause();
  if (fault.action == Action::kResume) node.resume();
  if ((fault.action == Action::kMisbehave || fault.action == Action::kBehave) && node.alive())
    relays_.at(relay).core->set_misbehaviour(fault.misbehaviour);
  if (fault.action != Action::kCut && fault.action != Action::kHeal) return;
  for (const NodeId neighbour : mesh_.network().neighbours(relay)) {
    mesh_.cut(relay, neighbour, fault.action == Action::kCut);
    mesh_.cut(neighbour, relay, fault.action == Action::kCut);
  }
}

void VirtualLab::pursue(lab::SessionIndex session, Pursuit& pursuit) {
  const auto ending = lab::remedy(pursuit.fault.action);
  for (const NodeId relay : std::exchange(pursuit.victims, {})) act({ending.value_or(pursuit.fault.action)}, relay);
  pursuit.picked = mesh_.time.now();
  pursuit.stale = false;
  const planner::Plan& plan = sessions_[session].view->plan;
  if (!ending || plan.links.empty()) return;
  pursuit.victims = planner::thinnest_cut(mesh_.network(), mesh_.network().sessions()[session], plan).relays;
  for (const NodeId relay : pursuit.victims) act(pursuit.fault, relay);
}

void VirtualLab::look(NodeId bank) {
  lab::Activity activity{.until_ms = now_ms()};
  for (const protocol::SessionReport& report : banks_.at(bank)->endpoint->sessions()) {
    const lab::SessionIndex session = lab::find_session(workload_.network, bank, report.to).value();
    Session& seen = sessions_[session];
    if (report.delivered_bytes > seen.acknowledged_bytes) activity.advancing.push_back(session);
    seen.acknowledged_bytes = report.delivered_bytes;
    if (std::exchange(seen.held_by, report.held_by) != report.held_by)
      record_.seen.holds.push_back({now_ms(), session, std::string(name(report.held_by))});
    if (seen.view && seen.view->plan == report.plan) continue;
    seen.view = {now_ms(), session, report.state, report.plan};
    record_.seen.views.push_back(*seen.view);
    if (pursuits_.contains(session)) pursuits_[session].stale = true;
  }
  record_.seen.activity.push_back(std::move(activity));
  for (auto& [session, pursuit] : pursuits_) {
    if (pursuit.stale && mesh_.time.now() >= pursuit.picked + kLeastTimeOnVictims) pursue(session, pursuit);
  }
}

void VirtualLab::look_at_all() {
  for (const auto& [id, bank] : banks_) {
    look(id);
    for (const protocol::Suspect& suspect : bank->endpoint->health().suspects) {
      if (std::ranges::count(record_.spells, index(suspect.relay), &lab::Spell::place) == 0)
        honest_relays_named.insert(suspect.relay);
    }
  }
  if (mesh_.time.now() > start_ && (mesh_.time.now() - start_) % 1s == 0s) on_second();
  mesh_.time.schedule(mesh_.time.now() + kLookEvery, [this] { look_at_all(); });
}

}  // namespace relaymesh::testing
