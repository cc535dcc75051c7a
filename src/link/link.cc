#include "link/link.h"

#include "io/log.h"

namespace relaymesh::io {
namespace {

constexpr Duration kFirstTrialGap = 5s;
constexpr Duration kLongestTrialGap = 10min;
/// Each takes a socket, and a neighbour could send every datagram from a new port.
constexpr double kMovesPerSecond = 10;
/// The kernel forgets what ICMP said of the path, and routes change.
constexpr Duration kReadMtuEvery = 10s;
constexpr int kPingsOnTrial = 3;
/// So that a fast link cannot keep the loop from the others.
constexpr size_t kMostBytesInATurn = 1 << 20;

}  // namespace

Link::Link(LinkCommons& commons, NodeId neighbour, Path::Listener& listener, std::unique_ptr<Path> path,
           std::unique_ptr<Connection> connection, bool dialled)
    : commons_(commons),
      neighbour_(neighbour),
      listener_(listener),
      connection_(std::move(connection)),
      path_(std::move(path)),
      dialled_(dialled),
      slowed_since_(commons.loop.now()),
      trial_gap_(kFirstTrialGap),
      moves_(kMovesPerSecond, kMovesPerSecond),
      logged_size_(connection_->mtu().datagram_bytes()) {}

void Link::follow(const Flow& flow) {
  if (path_->carries(flow)) return;
  if (!spare_ || !spare_->carries(flow)) {
    if (!moves_.take(commons_.loop.now())) return;
    auto socket = commons_.listening->accept(flow);
    if (!socket) return;
    spare_ = std::make_unique<Path>(commons_, neighbour_, std::move(*socket), listener_);
  } else if (!spare_on_trial_) {
    // The neighbour has yet to learn that the link has moved.
    return;
  }
  switch_to_spare();
}

void Link::move_to(std::unique_ptr<Path> path) {
  spare_ = std::move(path);
  switch_to_spare();
  path_->send(connection_->ping(commons_.loop.now()));
}

void Link::switch_to_spare() {
  std::swap(path_, spare_);
  spare_on_trial_ = false;
  if (is_slowed()) connection_->forget_path();
  connection_->set_mtu(path_->mtu());
  const Flow& flow = path_->socket().flow();
  log_info("link_moved", {{"neighbour", name()}, {"from", flow.local.text()}, {"to", flow.peer.text()}});
}

bool Link::wants_new_path() {
  const Instant now = commons_.loop.now();
  if (connection_->take_request_to_move() && now >= tried_at_ + kFirstTrialGap) return true;
  if (!is_slowed()) slowed_since_ = now;
  if (connection_->share_of_rented_rate() == 1 && now - tried_at_ > kLongestTrialGap) trial_gap_ = kFirstTrialGap;
  if (now - slowed_since_ < trial_gap_ || !connection_->policed()) return false;
  slowed_since_ = tried_at_ = now;
  trial_gap_ = std::min(2 * trial_gap_, kLongestTrialGap);
  if (dialled_) return true;
  // Only the end that dialled is known to get through from a new port.
  for (int i = 0; i < kPingsOnTrial; ++i) path_->send(connection_->ask_to_move(now));
  return false;
}

void Link::try_path(Result<std::shared_ptr<UdpSocket>> socket) {
  const Instant now = commons_.loop.now();
  tried_at_ = now;
  if (!socket) return;
  spare_ = std::make_unique<Path>(commons_, neighbour_, std::move(*socket), listener_);
  spare_on_trial_ = true;
  for (int i = 0; i < kPingsOnTrial; ++i) spare_->send(connection_->ping(now));
}

void Link::transmit() {
  Instant now = commons_.loop.now();
  heed_socket(now);
  connection_->set_read_until(path_->read_until());
  for (size_t bytes = 0; bytes < kMostBytesInATurn; now = commons_.loop.now()) {
    const std::optional<Datagrams> datagrams = connection_->poll(now);
    if (!datagrams) break;
    bytes += datagrams->bytes.size();
    path_->send(*datagrams);
    heed_socket(now);
  }
  log_mtu();
  log_rate();
}

void Link::heed_socket(Instant now) {
  const UdpSocket::Trouble trouble = path_->socket().take_trouble();
  if (trouble.error == ECONNREFUSED) connection_->on_refused(now);
  if (trouble.too_large || now >= reads_mtu_at_) {
    connection_->set_mtu(path_->mtu());
    reads_mtu_at_ = now + kReadMtuEvery;
  }
  if (trouble.refuses_trains) {
    log_warning("link_unsegmented", {{"neighbour", name()}, {"reason", "the interface refuses GSO"}});
  }
}

void Link::log_rate() {
  const double share = connection_->share_of_rented_rate();
  if (share > 0.9) logged_share_ = 1;
  if (share > logged_share_ / 3) return;
  logged_share_ = share;
  log_warning("link_slowed",
              {{"neighbour", name()},
               {"share_of_map", fmt::format("{:.2g}", share)},
               {"reason", connection_->policed() ? "it loses what is sent faster" : "a queue stands on it"}});
}

void Link::log_mtu() {
  const PathMtu& mtu = connection_->mtu();
  if (std::exchange(logged_size_, mtu.datagram_bytes()) != mtu.datagram_bytes()) {
    log_info("link_mtu", {{"neighbour", name()}, {"bytes", logged_size_ + path_->socket().ip_udp_bytes()}});
  }
  if (!std::exchange(logged_unsegmented_, mtu.blames_segmenting()) && logged_unsegmented_) {
    log_warning("link_unsegmented",
                {{"neighbour", name()}, {"reason", "datagrams vanish when they are sent with GSO"}});
  }
}

}  // namespace relaymesh::io
