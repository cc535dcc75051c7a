#include "support/virtual_mesh.h"

#include <utility>

#include "support/virtual_socket.h"
#include "wire/frames.h"

namespace relaymesh::testing {
namespace {

constexpr double kUnsentBytes = 128 * 1024;
constexpr size_t kUnreadBytes = 512 * 1024;
constexpr double kMostBytesPastRoom = 2 * wire::kMaxFrameBytes;
/// For a neighbour that answers and takes nothing. The real link lasts from 2 to 15 s.
constexpr Duration kStalledLimit = 10s;
// The real link's, at their slowest.
constexpr Duration kAckDelay = 250ms;
constexpr Duration kPingGap = 200ms;
constexpr int kPingsToSilence = 4;

}  // namespace

/// An ideal link, and all that has been sent on it and the other end has not read.
class VirtualNode::StreamSocket final : public Socket, public std::enable_shared_from_this<StreamSocket> {
 public:
  using Socket::Socket;

  void write(Buffer frame) override {
    if (static_cast<double>(unread_bytes_) > window_bytes() + kMostBytesPastRoom && is_open()) {
      lose_frames();
      return owner_.drop_socket(peer.id());
    }
    const size_t bytes = frame.size() + wire::kLinkOverheadBytes;
    const Instant arrival = carry(bytes);
    unread_bytes_ += bytes;
    frames_.emplace_back(arrival, std::move(frame));
    if (frames_.size() == 1) wake_at(arrival);
    if (std::exchange(awaits_ack_, true)) return void(wrote_since_ = true);
    look_for_ack(2 * latency_ + kAckDelay);
  }

  bool writable() override {
    const bool room = has_room();
    if (!room && !std::exchange(wants_room_, true)) wake_at(room_time());
    return room;
  }

  void wake() override { wake_at(mesh_.time.now()); }
  [[nodiscard]] wire::LinkMeasures measures() const override {
    return {.silent_for = unanswered_pings_ > 0 ? mesh_.time.now() - overdue_since_ : Duration{},
            .held_bytes = unread_bytes_,
            .taken_bytes = read_bytes_};
  }

  void lose_frames() override {
    frames_.clear();
    frames_in_turn_ = 0;
    unread_bytes_ = 0;
  }

  void wake_at(Instant when) {
    if (wake_id_ != 0 && wake_time_ <= when) return;
    mesh_.time.cancel(wake_id_);
    wake_time_ = when;
    wake_id_ = mesh_.time.schedule(when, [self = shared_from_this()] { self->pump(); });
  }

 private:
  [[nodiscard]] Instant room_time() const { return busy_until_ - from_seconds(kUnsentBytes / bytes_per_second_); }
  [[nodiscard]] double window_bytes() const { return kUnreadBytes + 2 * to_seconds(latency_) * bytes_per_second_; }
  [[nodiscard]] bool has_room() const {
    return room_time() <= mesh_.time.now() && static_cast<double>(unread_bytes_) < window_bytes();
  }
  [[nodiscard]] bool blocked() const { return !peer.running() || mesh_.is_cut(owner_.id(), peer.id()) || is_stalled(); }

  void look_for_ack(Duration after) {
    mesh_.time.schedule(mesh_.time.now() + after, [self = shared_from_this()] { self->follow_liveness(); });
  }

  /// A neighbour that has run since the last ping and can be reached both ways acknowledges, whatever it does with the
  /// frames.
  void follow_liveness() {
    if (!is_open()) return;
    if (!owner_.running()) return look_for_ack(kPingGap);
    const bool answers = peer.has_run_since(mesh_.time.now() - kPingGap) && !mesh_.is_cut(owner_.id(), peer.id()) &&
                         !mesh_.is_cut(peer.id(), owner_.id());
    const bool was_silent = unanswered_pings_ > kPingsToSilence;
    if (unanswered_pings_ == 0) overdue_since_ = mesh_.time.now();
    unanswered_pings_ = answers ? 0 : unanswered_pings_ + 1;
    // Like the real link, it keeps asking while the neighbour has a backlog: a full window allows no new write.
    awaits_ack_ = std::exchange(wrote_since_, false) || !answers || !frames_.empty();
    if (awaits_ack_) look_for_ack(answers ? 2 * latency_ + kAckDelay : kPingGap);
    if (was_silent != (unanswered_pings_ > kPingsToSilence)) owner_.listener_->on_link_silent(peer.id(), !was_silent);
  }

  /// Links are read in turn, a bounded amount at a time.
  void take_turn() {
    size_t bytes = 0;
    for (const auto& [arrival, frame] : frames_) {
      if (arrival > mesh_.time.now() || bytes >= peer.bytes_of_a_turn()) break;
      bytes += frame.size();
      read_at_ = peer.work_on(frame.size());
      ++frames_in_turn_;
    }
  }

  void pump() {
    wake_id_ = 0;
    const Instant now = mesh_.time.now();
    while (!frames_.empty() && frames_.front().first <= now && !blocked()) {
      if (frames_in_turn_ == 0) take_turn();
      if (read_at_ > now) break;
      --frames_in_turn_;
      const Buffer frame = std::move(frames_.front().second);
      frames_.pop_front();
      unread_bytes_ -= frame.size() + wire::kLinkOverheadBytes;
      read_bytes_ += frame.size() + wire::kLinkOverheadBytes;
      deliver(frame);
    }
    if (!frames_.empty()) {
      const Instant arrival = frames_.front().first;
      const Instant limit = arrival + (is_stalled() ? kStalledLimit : wire::kLongestLateness);
      if (read_at_ > now) {
        wake_at(read_at_);
      } else if (now < limit) {
        wake_at(now < arrival ? arrival : limit);
      } else if (is_open()) {
        lose_frames();
        return owner_.drop_socket(peer.id());
      }
    }
    if (!wants_room_ || !is_open() || !owner_.running()) return;
    if (now < room_time()) return wake_at(room_time());
    if (!has_room()) return;
    wants_room_ = false;
    owner_.listener_->on_writable(peer.id());
  }

  void deliver(const Buffer& frame) {
    const auto reader = std::static_pointer_cast<StreamSocket>(other_end.lock());
    if (!reader || !reader->is_open()) {
      if (is_open()) owner_.drop_socket(peer.id());
    } else if (frame.empty()) {
      peer.drop_socket(owner_.id());
    } else {
      hand_over(frame, owner_, peer);
    }
  }

  std::deque<std::pair<Instant, Buffer>> frames_;
  Instant read_at_;
  size_t frames_in_turn_ = 0;
  size_t unread_bytes_ = 0;
  uint64_t read_bytes_ = 0;
  bool wants_room_ = false;
  bool awaits_ack_ = false;
  bool wrote_since_ = false;
  int unanswered_pings_ = 0;
  Instant overdue_since_;
  TimerId wake_id_ = 0;
  Instant wake_time_;
};

VirtualNode::VirtualNode(VirtualMesh& mesh, NodeId id, double clock_rate)
    : VirtualProcess(mesh.time, clock_rate), mesh_(mesh), id_(id) {
  for (const NodeId neighbour : mesh.network().neighbours(id)) neighbours_[neighbour];
}

void VirtualNode::start(wire::LinkListener& listener) {
  listener_ = &listener;
  started_ = wall_time();
  for (const auto& [neighbour, state] : neighbours_) redial(neighbour);
}

void VirtualNode::kill(bool silently) {
  die();
  for (auto& [neighbour, state] : neighbours_) {
    const std::shared_ptr<Socket> socket = std::exchange(state.socket, nullptr);
    if (socket && (silently || random().below(2) == 0)) socket->lose_frames();
    if (socket && !silently) socket->write({});
  }
}

void VirtualNode::resume() {
  VirtualProcess::resume();
  for (const auto& [neighbour, state] : neighbours_) wake(neighbour);
}

bool VirtualNode::writable(NodeId neighbour) {
  const auto found = neighbours_.find(neighbour);
  return found != neighbours_.end() && found->second.socket && found->second.socket->writable();
}

void VirtualNode::send(NodeId neighbour, wire::Frame frame) {
  RM_CHECK(frame.size() > 0 && frame.size() <= wire::kMaxFrameBytes);
  const auto found = neighbours_.find(neighbour);
  if (found == neighbours_.end() || !found->second.socket) return;
  work_on(frame.size());
  sent_bytes += frame.size() + wire::kLinkOverheadBytes;
  if (mesh_.on_send) mesh_.on_send(*this, neighbour, frame);
  found->second.socket->write(wire::join(frame));
}

void VirtualNode::close(NodeId neighbour, std::string_view /*reason*/) { drop_socket(neighbour); }

wire::LinkMeasures VirtualNode::measures(NodeId neighbour) const {
  const auto found = neighbours_.find(neighbour);
  if (found == neighbours_.end()) return {};
  const Neighbour& state = found->second;
  return state.socket ? state.socket->measures() : wire::LinkMeasures{.dials_unanswered = state.dials_unanswered};
}

void VirtualNode::stall_reading(NodeId neighbour, bool stalled) {
  neighbours_.at(neighbour).reading_stalled = stalled;
  wake(neighbour);
}

void VirtualNode::stall_writing(NodeId neighbour, bool stalled) {
  neighbours_.at(neighbour).writing_stalled = stalled;
  wake(neighbour);
}

void VirtualNode::wake(NodeId neighbour) {
  const std::shared_ptr<Socket>& socket = neighbours_.at(neighbour).socket;
  if (!socket) return;
  socket->wake();
  if (const auto other = socket->other_end.lock()) other->wake();
}

void VirtualNode::redial(NodeId neighbour) {
  Neighbour& state = neighbours_.at(neighbour);
  if (std::exchange(state.dialling, true)) return;
  const Duration backoff = std::min<Duration>(25ms * (1 << std::min(state.failures++, 5U)), 800ms);
  schedule(now() + backoff / 2 + Duration(random().below(backoff.count() / 2)), [this, neighbour, &state] {
    state.dialling = false;
    if (state.socket || state.superseded) return;
    if (mesh_.rejected_.contains({id_, neighbour})) return redial(neighbour);
    std::vector<VirtualNode*> answering;
    for (const auto& peer : mesh_.processes_[index(neighbour)]) {
      if (peer->running() && peer->listener_ != nullptr && !peer->neighbours_.at(id_).superseded)
        answering.push_back(peer.get());
    }
    const bool is_cut = mesh_.is_cut(id_, neighbour) || mesh_.is_cut(neighbour, id_);
    if (!answering.empty() && !is_cut) connect(*answering[random().below(answering.size())]);
    const bool has_a_port = std::ranges::any_of(mesh_.processes_[index(neighbour)], &VirtualNode::alive);
    state.dials_unanswered = !state.socket && (is_cut || has_a_port);
    if (!state.socket) redial(neighbour);
  });
}

bool VirtualNode::admits(VirtualNode& peer) {
  Neighbour& state = neighbours_.at(peer.id());
  if (!state.socket || &state.socket->peer == &peer) return true;
  VirtualNode& standing = state.socket->peer;
  VirtualNode& loser = peer.started_ < standing.started_ ? peer : standing;
  // A dead process signs nothing, and its link gives way.
  if (&loser == &peer && !standing.running()) return true;
  loser.post([&loser, id = id_] { loser.hear_superseded(id); });
  return &loser != &peer;
}

void VirtualNode::connect(VirtualNode& peer) {
  if (!admits(peer) || !peer.admits(*this)) return;
  const std::array ends{std::pair{this, &peer}, std::pair{&peer, this}};
  for (const auto& [node, other] : ends) {
    node->drop_socket(other->id());
    node->announce_loss(other->id(), wire::LinkLoss::kClosed);
  }
  const auto sockets = mesh_.packets_
                           ? packet_sockets(peer)
                           : std::array<std::shared_ptr<Socket>, 2>{std::make_shared<StreamSocket>(*this, peer),
                                                                    std::make_shared<StreamSocket>(peer, *this)};
  for (size_t end = 0; end < 2; ++end) {
    sockets[end]->other_end = sockets[1 - end];
    Neighbour& state = ends[end].first->neighbours_.at(ends[end].second->id());
    state.socket = sockets[end];
    state.failures = 0;
    state.dials_unanswered = false;
    state.announced_up = true;
  }
  for (const auto& [node, other] : ends) node->listener_->on_link_up(other->id());
}

void VirtualNode::drop_socket(NodeId neighbour) {
  const std::shared_ptr<Socket> socket = std::exchange(neighbours_.at(neighbour).socket, nullptr);
  if (!socket) return;
  socket->write({});
  post([this, neighbour] {
    if (!neighbours_.at(neighbour).socket) announce_loss(neighbour, wire::LinkLoss::kClosed);
  });
  redial(neighbour);
}

void VirtualNode::announce_loss(NodeId neighbour, wire::LinkLoss loss) {
  if (std::exchange(neighbours_.at(neighbour).announced_up, false)) listener_->on_link_down(neighbour, loss);
}

void VirtualNode::hear_superseded(NodeId neighbour) {
  Neighbour& state = neighbours_.at(neighbour);
  state.superseded = true;
  drop_socket(neighbour);
  if (!std::exchange(state.announced_up, true)) listener_->on_link_up(neighbour);
  announce_loss(neighbour, wire::LinkLoss::kSuperseded);
}

VirtualMesh::VirtualMesh(network::Network network, uint64_t seed, std::optional<PacketFaults> packets)
    : time(seed), packets_(packets), processes_(network.nodes().size()) {
  network::Map map{.version = 1, .network = std::move(network)};
  for (size_t node = 0; node < processes_.size(); ++node) {
    const crypto::Identity key = crypto::Identity::generate(time.random());
    map.enrolments.push_back({.keys = {key.public_key()}});
    credentials_.push_back({static_cast<NodeId>(node), {key}});
  }
  map_ = std::make_shared<const network::Map>(std::move(map));
}

VirtualMesh::~VirtualMesh() {
  for (const auto& processes : processes_) {
    for (const auto& process : processes) process->kill(true);
  }
}

void VirtualMesh::change_map(const std::function<void(network::Map&)>& change) {
  network::Map next = *map_;
  ++next.version;
  change(next);
  map_ = std::make_shared<const network::Map>(std::move(next));
}

VirtualNode& VirtualMesh::spawn(NodeId id, double clock_rate) {
  VirtualNode& process = *processes_[index(id)].emplace_back(std::make_unique<VirtualNode>(*this, id, clock_rate));
  process.wall_offset = wall_offset;
  return process;
}

void VirtualMesh::cut(NodeId from, NodeId to, bool is_cut) {
  if (is_cut) return void(cuts_.insert({from, to}));
  cuts_.erase({from, to});
  for (const auto& process : processes_[index(from)]) process->wake(to);
}

void VirtualMesh::reject(NodeId a, NodeId b) {
  rejected_.insert({{a, b}, {b, a}});
  reset(a, b);
}

void VirtualMesh::reset(NodeId a, NodeId b) {
  for (const auto& process : processes_[index(a)]) {
    if (const auto& socket = process->neighbours_.at(b).socket) socket->lose_frames();
    process->drop_socket(b);
  }
}

}  // namespace relaymesh::testing
