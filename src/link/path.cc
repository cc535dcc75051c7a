#include "link/path.h"

namespace relaymesh::io {
namespace {

/// A shorter rest would save no wake-up.
constexpr Duration kShortestRest = 200us;

}  // namespace

Path::Path(Host host, NodeId neighbour, std::shared_ptr<UdpSocket> socket, Listener& listener)
    : host_(host),
      neighbour_(neighbour),
      socket_(std::move(socket)),
      listener_(listener),
      watch_(
          host.loop, socket_->descriptor().get(), [this](bool, bool) { read(); }, Watch::Urgency::kEveryTurn),
      rest_timer_(host.loop,
                  [this] {
                    if (reading_ != Reading::kWhenCalled) watch_.want(true, false);
                    read();
                  }),
      deliver_([socket = socket_](const Datagrams& datagrams) { socket->send(datagrams); }) {
  watch_.want(true, false);
}

void Path::set_lent(bool lent) {
  is_lent_ = lent;
  !lent&& reading_ == Reading::kWhenCalled ? watch_.want_errors() : watch_.want(!lent, false);
  lent ? rest_timer_.cancel() : rest_timer_.set_after(0s);
}

size_t Path::mtu() const {
  return host_.shaper == nullptr ? socket_->mtu() : std::min(socket_->mtu(), host_.shaper->mtu(neighbour_));
}

void Path::read() {
  if (is_lent_) return;
  const Host host = host_;
  Listener& listener = listener_;
  const std::shared_ptr<UdpSocket> socket = socket_;
  const std::weak_ptr<char> alive = alive_;
  Instant last_arrival;
  const auto take = [&](const Arrival& arrival, const Flow& flow) {
    last_arrival = arrival.time;
    // Between its bind and its connect, a socket on the listening port takes anyone's datagrams.
    flow.peer == socket->flow().peer ? listener.on_arrival(arrival, flow) : host.on_stranger(arrival, flow);
  };
  const bool emptied = socket->read([&] { return host.loop.now(); }, std::cref(take));
  if (!alive.expired()) {
    if (emptied) emptied_ = host.loop.now();
    if (!emptied && reading_ == Reading::kWhenCalled) rest_timer_.set_after(0s);
    read_until_ = emptied || last_arrival == Instant() ? Instant::max() : last_arrival;
  }
  listener.on_read();
}

void Path::catch_up() {
  if (read_until_ == Instant::max() && host_.loop.now() > emptied_ + kShortestRest) read();
}

void Path::offer_reading_to_shaper() {
  const auto read_if_alive = [this, alive = std::weak_ptr(alive_)] {
    if (!alive.expired()) read();
    return !alive.expired();
  };
  const bool calls = host_.shaper->calls_to_read(neighbour_, socket_->receive_buffer_bytes(), read_if_alive);
  reading_ = calls ? Reading::kWhenCalled : Reading::kWhenReady;
  if (!calls) return;
  watch_.want_errors();
  // For what has come already.
  rest_timer_.set_after(0s);
}

void Path::rest(Instant until, Duration longest) {
  if (host_.shaper != nullptr) {
    until = host_.shaper->rest(neighbour_, until);
    if (reading_ == Reading::kUndecided) offer_reading_to_shaper();
    if (reading_ == Reading::kWhenCalled) return;
  }
  until = std::min(until, emptied_ + longest);
  const bool rests = until > host_.loop.now() + (rest_timer_.armed() ? 0us : kShortestRest);
  watch_.want(!rests, false);
  rests ? rest_timer_.set_by(until) : rest_timer_.cancel();
}

void Path::send(const Datagrams& datagrams) {
  host_.shaper == nullptr ? deliver_(datagrams) : host_.shaper->send(neighbour_, datagrams, deliver_);
}

}  // namespace relaymesh::io
