#include "io/neighbour.h"

#include "base/codec.h"
#include "io/log.h"
#include "io/socket_stream.h"

namespace relaymesh::io {
namespace {

/// The kernel queues little, so that the core's fair queues decide what goes next. And a path that has gone dark
/// is redialled, which finds its return far sooner than TCP's own back-off would.
constexpr SocketOptions kSocketOptions{.unsent_bytes = 128 * 1024, .unacknowledged_for = 10s};
constexpr Duration kFirstBackoff = 25ms;
constexpr Duration kUsualBackoff = 800ms;
/// For a neighbour that has been gone for minutes. If it restarts, it dials.
constexpr Duration kLongBackoff = 5s;
constexpr uint32_t kFailuresBeforeLongBackoff = 200;
/// A link that breaks sooner than this does not reset the back-off.
constexpr Duration kSteadyLink = 5s;
constexpr Duration kSupersededQuiet = 10min;
constexpr Duration kNoticeTime = 5s;
constexpr size_t kMostDialledCandidates = 2;
constexpr size_t kMostAcceptedCandidates = 4;
constexpr size_t kMostRetiredIncarnations = 8;
/// TCP's, TLS's and the greetings' round trips, with room to spare.
constexpr int kSetUpRoundTrips = 4;

Duration backoff(uint32_t failures) {
  if (failures > kFailuresBeforeLongBackoff) return kLongBackoff;
  return std::min(kFirstBackoff * (1 << std::min(failures, 10U)), kUsualBackoff);
}

}  // namespace

Neighbour::Neighbour(LinkCommons& commons, NodeId id)
    : commons_(commons),
      id_(id),
      redial_(commons.loop, [this] { dial(); }),
      tidy_(commons.loop,
            [this] {
              discarded_.clear();
              if (!up()) announce_loss(wire::LinkLoss::kClosed);
            }),
      forget_dismissed_(commons.loop, [this] { dismissed_.reset(); }) {
  redial_.set_after(0s);
}

void Neighbour::dial() {
  if (commons_.loop.now() < quiet_until_) return redial_.set(quiet_until_);
  const network::Network& network = commons_.map->network;
  const std::string& address = commons_.map->enrolment(id_).address;
  add_candidate(TlsSide::kClient, std::make_unique<SocketStream>(commons_.loop, address, kSocketOptions));
  // If this one hangs on a dark path, the next finds the path's return.
  const std::optional<LinkId> link = network.link_between(commons_.self, id_);
  const Duration round_trip = from_ms(link ? 2 * network.link(*link).latency_ms : 0);
  redial_.set_after(std::max(backoff(failures_++), kUsualBackoff) + kSetUpRoundTrips * round_trip);
}

void Neighbour::accept(Descriptor socket) {
  add_candidate(TlsSide::kServer, std::make_unique<SocketStream>(commons_.loop, std::move(socket), kSocketOptions));
}

std::unique_ptr<Stream> Neighbour::wrap(std::unique_ptr<SocketStream> socket) {
  const auto far_loop = [shared = commons_.link_threads]() -> EventLoop& {
    std::unique_ptr<LoopThread>& thread = shared->threads[shared->next++ % shared->threads.size()];
    if (!thread) thread = std::make_unique<LoopThread>();
    return thread->loop();
  };
  std::unique_ptr<Stream> stream;
  if (commons_.link_threads->threads.empty()) {
    stream = std::move(socket);
  } else {
    stream = std::make_unique<ThreadedStream>(commons_.loop, std::move(socket), far_loop);
  }
  return commons_.wrap_stream ? commons_.wrap_stream(commons_.loop, id_, std::move(stream)) : std::move(stream);
}

void Neighbour::add_candidate(TlsSide side, std::unique_ptr<SocketStream> socket) {
  // The two kinds are counted apart, so that callers who only claim to be this neighbour cannot crowd out our own
  // dials. Of those the oldest stays, since it may be slow rather than lost.
  const bool dialled = side == TlsSide::kClient;
  std::vector<LinkConnection*> alike;
  for (const ConnectionPtr& candidate : candidates_) {
    if (candidate->dialled() == dialled) alike.push_back(candidate.get());
  }
  if (dialled && alike.size() == kMostDialledCandidates) discard(*alike.back());
  if (!dialled && alike.size() == kMostAcceptedCandidates) discard(*alike.front());

  const LinkPreamble preamble = dialled ? LinkPreamble{commons_.self, id_} : LinkPreamble{id_, commons_.self};
  LinkConnection::Listener& listener = *this;
  candidates_.push_back(
      std::make_unique<LinkConnection>(commons_.loop, commons_.tls, side, preamble, wrap(std::move(socket)), listener));
}

bool Neighbour::key_is_listed(const LinkConnection& connection) const {
  return std::ranges::count(commons_.map->enrolment(id_).keys, connection.peer_key()) > 0;
}

void Neighbour::on_secured(LinkConnection& connection) {
  if (!key_is_listed(connection)) return refuse(connection, "its key is not in the map");
  if (!chooses()) greet(connection);
}

void Neighbour::refuse(LinkConnection& connection, std::string_view reason) {
  ++commons_.statistics.failed_handshakes;
  log_warning("link_refused", {{"neighbour", name()}, {"reason", reason}});
  discard(connection);
}

void Neighbour::greet(LinkConnection& connection) { connection.send({Writer().fixed(commons_.incarnation).take()}); }

void Neighbour::on_frame(LinkConnection& connection, Buffer frame) {
  if (frame.empty()) {
    on_dismissed(connection);
  } else if (&connection == link_.get()) {
    commons_.listener->on_frame(id_, std::move(frame));
  } else {
    on_greeting(connection, frame.view());
  }
}

void Neighbour::on_greeting(LinkConnection& connection, ByteView greeting) {
  Reader reader(greeting);
  const auto incarnation = reader.fixed<uint64_t>();
  if (!reader.finished()) return refuse(connection, "its greeting is malformed");
  if (!key_is_listed(connection)) return refuse(connection, "its key has left the map");
  if (up() && incarnation != link_incarnation_) {
    if (std::ranges::count(retired_incarnations_, incarnation) > 0) return dismiss(connection);
    retired_incarnations_.push_back(link_incarnation_);
    if (retired_incarnations_.size() > kMostRetiredIncarnations) retired_incarnations_.pop_front();
    dismiss(*link_);
  }
  adopt(connection, incarnation);
}

void Neighbour::adopt(LinkConnection& connection, uint64_t incarnation) {
  // Both ends drop every other candidate here. So one that gets this far later shows that the link is lost.
  if (up()) discard(*link_);
  ConnectionPtr chosen = take(connection);
  while (!candidates_.empty()) discard(*candidates_.back());
  announce_loss(wire::LinkLoss::kClosed);

  link_ = std::move(chosen);
  link_->settle();
  if (chooses()) greet(*link_);
  link_incarnation_ = incarnation;
  linked_at_ = commons_.loop.now();
  quiet_until_ = {};
  redial_.cancel();
  ++commons_.statistics.connections;
  log_info("link_up", {{"neighbour", name()}});
  announced_up_ = true;
  commons_.listener->on_link_up(id_);
}

void Neighbour::dismiss(LinkConnection& connection) {
  connection.send({});
  connection.silence();
  dismissed_ = take(connection);
  forget_dismissed_.set_after(kNoticeTime);
}

void Neighbour::on_dismissed(LinkConnection& connection) {
  discard(connection);
  if (up()) return;
  log_error("link_superseded", {{"neighbour", name()}, {"reason", "it says that a newer process holds this key"}});
  while (!candidates_.empty()) discard(*candidates_.back());
  quiet_until_ = commons_.loop.now() + kSupersededQuiet;
  redial_.set(quiet_until_);
  // The core hears of this only as the loss of a link.
  if (!std::exchange(announced_up_, true)) commons_.listener->on_link_up(id_);
  announce_loss(wire::LinkLoss::kSuperseded);
}

void Neighbour::on_writable(LinkConnection& connection) {
  if (&connection == link_.get()) commons_.listener->on_writable(id_);
}

void Neighbour::on_failed(LinkConnection& connection, LinkConnection::Failure failure, std::string_view reason) {
  if (&connection == link_.get()) {
    return failure == LinkConnection::Failure::kMalformed ? close(reason) : drop_link(reason);
  }
  // Connections that lose a tie, or find no one there, end in the ordinary course of things.
  if (failure == LinkConnection::Failure::kMalformed) {
    refuse(connection, reason);
  } else {
    discard(connection);
  }
  if (up() || !connection.dialled()) return;
  if (failures_ % 64 == 8) log_warning("link_unreachable", {{"neighbour", name()}, {"reason", reason}});
  redial_after_backoff();
}

void Neighbour::send(wire::Frame frame) {
  RM_CHECK(frame.size() <= wire::kMaxFrameBytes);
  // An empty frame is the link's own notice of dismissal.
  if (up() && frame.size() > 0) link_->send(std::move(frame));
}

void Neighbour::close(std::string_view reason) {
  if (!up()) return;
  ++commons_.statistics.malformed_frames;
  drop_link(reason);
}

void Neighbour::drop_link(std::string_view reason) {
  log_warning("link_down", {{"neighbour", name()}, {"reason", reason}});
  discard(*link_);
  failures_ = commons_.loop.now() - linked_at_ >= kSteadyLink ? 0 : std::min(failures_, kFailuresBeforeLongBackoff / 2);
  redial_after_backoff();
}

void Neighbour::redial_after_backoff() {
  const Duration wait = backoff(failures_);
  redial_.set_within(wait / 2 + Duration(commons_.loop.random().below(wait.count() / 2)));
}

void Neighbour::on_new_map() {
  if (up() && !key_is_listed(*link_)) drop_link("its key has left the map");
  if (up()) return;
  failures_ = 0;
  redial_after_backoff();
}

void Neighbour::leave() {
  link_.reset();
  announce_loss(wire::LinkLoss::kClosed);
}

void Neighbour::announce_loss(wire::LinkLoss loss) {
  if (std::exchange(announced_up_, false)) commons_.listener->on_link_down(id_, loss);
}

Neighbour::ConnectionPtr Neighbour::take(LinkConnection& connection) {
  if (&connection == link_.get()) return std::move(link_);
  const auto place = std::ranges::find(candidates_, &connection, &ConnectionPtr::get);
  ConnectionPtr taken = std::move(*place);
  candidates_.erase(place);
  return taken;
}

void Neighbour::discard(LinkConnection& connection) {
  connection.silence();
  discarded_.push_back(take(connection));
  tidy_.set_within(0s);
}

}  // namespace relaymesh::io
