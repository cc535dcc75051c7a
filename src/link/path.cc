#include "link/path.h"

namespace relaymesh::io {
namespace {

/// A shorter rest would save no wake-up.
constexpr Duration kShortestRest = 200us;

}  // namespace

Path::Path(LinkCommons& commons, NodeId neighbour, std::shared_ptr<UdpSocket> socket, Listener& listener)
    : commons_(commons),
      neighbour_(neighbour),
      socket_(std::move(socket)),
      listener_(listener),
      watch_(
          commons.loop, socket_->descriptor().get(), [this](bool, bool) { read(); }, Watch::Urgency::kEveryTurn),
      rest_timer_(commons.loop,
                  [this] {
                    if (reading_ != Reading::kWhenCalled) watch_.want(true, false);
                    read();
                  }),
      outlet_(commons, socket_) {
  watch_.want(true, false);
  deliver_ = [this, socket = socket_, alive = std::weak_ptr(alive_)](const Datagrams& datagrams) {
    alive.expired() ? socket->send(datagrams) : outlet_.send(datagrams);
  };
}

size_t Path::mtu() const {
  return commons_.shaper == nullptr ? socket_->mtu() : std::min(socket_->mtu(), commons_.shaper->mtu(neighbour_));
}

void Path::read() {
  LinkCommons& commons = commons_;
  Listener& listener = listener_;
  const std::shared_ptr<UdpSocket> socket = socket_;
  const std::weak_ptr<char> alive = alive_;
  Instant last_arrival;
  const bool emptied = socket->read([&] { return commons.loop.now(); },
                                    [&](const Arrival& arrival, const Flow& flow) {
                                      last_arrival = arrival.time;
                                      // Between its bind and its connect, a socket on the listening port takes anyone's
                                      // datagrams.
                                      flow.peer == socket->flow().peer ? listener.on_arrival(arrival, flow)
                                                                       : commons.on_stranger(arrival, flow);
                                    });
  if (!alive.expired()) {
    if (emptied) emptied_ = commons.loop.now();
    if (!emptied && reading_ == Reading::kWhenCalled) rest_timer_.set_after(0s);
    read_until_ = emptied || last_arrival == Instant() ? Instant::max() : last_arrival;
  }
  listener.on_read();
}

void Path::offer_reading_to_shaper() {
  const auto read_if_alive = [this, alive = std::weak_ptr(alive_)] {
    if (!alive.expired()) read();
    return !alive.expired();
  };
  const bool calls =
      commons_.shaper->calls_to_read(neighbour_, commons_.statistics.receive_buffer_bytes, read_if_alive);
  reading_ = calls ? Reading::kWhenCalled : Reading::kWhenReady;
  if (!calls) return;
  watch_.want_errors();
  // For what has come already.
  rest_timer_.set_after(0s);
}

void Path::rest(Instant until, Duration longest) {
  if (commons_.shaper != nullptr) {
    until = commons_.shaper->rest(neighbour_, until);
    if (reading_ == Reading::kUndecided) offer_reading_to_shaper();
    if (reading_ == Reading::kWhenCalled) return;
  }
  until = std::min(until, emptied_ + longest);
  const bool rests = until > commons_.loop.now() + (rest_timer_.armed() ? 0us : kShortestRest);
  watch_.want(!rests, false);
  rests ? rest_timer_.set_by(until) : rest_timer_.cancel();
}

void Path::send(const Datagrams& datagrams) {
  commons_.shaper == nullptr ? deliver_(datagrams) : commons_.shaper->send(neighbour_, datagrams, deliver_);
}

}  // namespace relaymesh::io
