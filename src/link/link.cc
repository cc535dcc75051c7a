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
/// So that a fast link cannot keep the loop from the others. It is more than a link reads in a turn, or a busy relay
/// would take in more than it passed on.
constexpr size_t kMostBytesInATurn = 4 << 20;
/// On a slower link the wake-ups of another thread cost more than they save the loop.
constexpr double kBusyBytesPerSecond = 60e6;
constexpr Duration kWeighEvery = 100ms;
/// The loop then reads the MTU, logs a slow path or tries another, and sees whether it still needs the thread.
constexpr Duration kLongestLoan = 5s;
/// A link that has room for less than this is only waiting for the core to fill it again.
constexpr Duration kBacklogGap = 100ms;
constexpr Duration kLogBacklogEvery = 1s;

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

void Link::send(wire::Frame frame) { loan_ ? loan_->send(std::move(frame)) : connection_->send(std::move(frame)); }

Buffer Link::take_frame() {
  if (collected_.empty() && !loan_) return connection_->take_frame();
  if (collected_.empty()) loan_->exchange(collected_);
  if (collected_.empty()) return {};
  Buffer frame = std::move(collected_.front());
  collected_.pop_front();
  return frame;
}

wire::LinkMeasures Link::measures() const {
  return loan_ ? loan_->measures() : connection_->measures(commons_.loop.now());
}

Instant Link::wake_at() const {
  if (!collected_.empty()) return {};
  return loan_ ? loan_->check_at() : connection_->has_frames() ? Instant() : connection_->wake_at();
}

bool Link::wants_thread(Instant now) {
  if (commons_.threads.empty() || now < weighed_at_ + kWeighEvery) return false;
  const uint64_t bytes = connection_->carried_bytes() - std::exchange(weighed_bytes_, connection_->carried_bytes());
  const bool is_busy =
      static_cast<double>(bytes) > kBusyBytesPerSecond * to_seconds(now - std::exchange(weighed_at_, now));
  return (commons_.options.lends_idle_links || (is_busy && commons_.loop.overworked())) && connection_->is_sound(now);
}

void Link::lend(Loan::Lender lender) {
  if (!thread_) thread_ = commons_.next_thread++ % commons_.threads.size();
  std::unique_ptr<LoopThread>& thread = commons_.threads[*thread_];
  if (!thread) thread = LoopThread::try_start();
  if (!thread) return;
  std::unique_ptr<DatagramShaper> shaper =
      commons_.shaper != nullptr ? commons_.shaper->for_thread(thread->loop()) : nullptr;
  if (commons_.shaper != nullptr && !shaper) return;
  path_->set_lent(true);
  loan_ =
      std::make_unique<Loan>(commons_.loop, thread->loop(), *connection_, *path_, std::move(shaper), std::move(lender));
}

bool Link::pass_on(const Arrival& arrival, const Flow& flow) {
  if (!loan_ || !path_->carries(flow)) return false;
  loan_->pass_on(arrival);
  return true;
}

void Link::tend_loan() {
  if (!loan_) return;
  loan_->exchange(collected_);
  const Instant now = commons_.loop.now();
  if (loan_->is_over(now)) {
    take_back();
    weighed_at_ = now;
    weighed_bytes_ = connection_->carried_bytes();
  } else if (now > weighed_at_ + kLongestLoan) {
    take_back();
  }
}

void Link::take_back() {
  if (!loan_) return;
  std::exchange(loan_, nullptr)->end(collected_);
  path_->set_lent(false);
}

Connection& Link::connection() {
  take_back();
  return *connection_;
}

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
  log_backlog(now);
  for (size_t bytes = 0; bytes < kMostBytesInATurn; now = commons_.loop.now()) {
    const std::optional<Datagrams> datagrams = connection_->poll(now, UdpSocket::warm_room());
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

void Link::log_backlog(Instant now) {
  if (connection_->writable()) {
    if (backlog_ && now > backlog_->seen + kBacklogGap) backlog_.reset();
    return;
  }
  if (!backlog_) backlog_ = {now, connection_->measures(now).taken_bytes};
  backlog_->seen = now;
  if (now < backlog_->since + kLogBacklogEvery) return;
  const wire::LinkMeasures measures = connection_->measures(now);
  const uint64_t bytes = measures.taken_bytes - std::min(measures.taken_bytes, backlog_->taken_bytes);
  const double mbps = static_cast<double>(bytes) * 8e-6 / to_seconds(now - backlog_->since);
  backlog_ = {now, measures.taken_bytes, now};
  if (mbps > commons_.terms(neighbour_).mbps / 3) return;
  const Connection::Holdup holdup = connection_->holdup(now);
  log_info("link_behind", {{"neighbour", name()},
                           {"held_by", holdup.cause},
                           {"carried_mbps", fmt::format("{:.2f}", mbps)},
                           {"rate_mbps", fmt::format("{:.2f}", measures.mbps.value_or(0))},
                           {"round_trip_ms", fmt::format("{:.1f}", to_ms(measures.round_trip.value_or(0s)))},
                           {"loss", fmt::format("{:.3f}", measures.loss.value_or(0))},
                           {"repairs_left", fmt::format("{:.2f}", holdup.repairs_left)},
                           {"flying", holdup.flying_bytes},
                           {"window", holdup.window_bytes},
                           {"missing", holdup.missing_bytes},
                           {"unread", holdup.unread_bytes},
                           {"packet", packet_bytes()}});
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
