#include "link/dialler.h"

#include <bit>
#include <cstring>

namespace relaymesh::io {
namespace {

constexpr Duration kResendAfter = 200ms;
constexpr Duration kStepLimit = 2s;
constexpr Duration kFirstBackoff = 25ms;
/// However long the neighbour has been gone: it may be unable to dial, and a session may be refused for want of it.
constexpr Duration kLongestBackoff = 800ms;
/// After these, every third round of attempts leaves from the other source address.
constexpr uint32_t kFailuresFromOneSource = 8;

}  // namespace

Duration dial_backoff(uint32_t failures) {
  return std::min(kFirstBackoff * (1 << std::min(failures, 10U)), kLongestBackoff);
}

Dialler::Dialler(LinkCommons& commons, NodeId neighbour, Owner& owner)
    : commons_(commons), neighbour_(neighbour), owner_(owner), timer_(commons.loop, [this] { on_timer(); }) {}

void Dialler::set_enabled(bool enabled) {
  enabled_ = enabled;
  enabled ? start() : stop();
}

void Dialler::start() {
  if (enabled_ && !std::exchange(dialling_, true)) timer_.set(std::max(commons_.loop.now(), resting_until_));
}

void Dialler::start_after_backoff() {
  if (!enabled_ || std::exchange(dialling_, true)) return;
  const Duration wait = dial_backoff(failures_++);
  timer_.set(std::max(commons_.loop.now() + wait / 2 + Duration(commons_.loop.random().below(wait.count() / 2)),
                      resting_until_));
}

void Dialler::start_afresh() {
  stop();
  lookup_.reset();
  failures_ = turn_ = unheard_ = 0;
  const bool neighbour_has_moved = looked_up_ != commons_.map().enrolment(neighbour_).address;
  if (neighbour_has_moved) addresses_.clear();
  if (neighbour_has_moved || home_when_answered_ != commons_.home) answered_at_home_.reset();
  start_after_backoff();
}

void Dialler::stop() {
  dialling_ = false;
  attempt_.reset();
  waiting_since_.reset();
  timer_.cancel();
}

void Dialler::rest_until(Instant when) {
  resting_until_ = when;
  if (!dialling_) return;
  stop();
  start();
}

void Dialler::on_timer() {
  if (!attempt_) {
    // A name may have moved, and a slow answer holds up no attempt on the addresses that it had.
    if (addresses_.empty() || turn_ % addresses_.size() == 0) look_up();
    if (!addresses_.empty()) begin_attempt();
  } else if (commons_.loop.now() < attempt_->gives_up) {
    attempt_->ephemeral ? send() : knock_again();
  } else {
    owner_.on_dial_failed(
        attempt_->ephemeral
            ? "it answers, but takes no link"
            : fmt::format("no answer on UDP port {}: check the firewalls, and that both nodes have the same map",
                          attempt_->path->socket().flow().peer.port()));
    attempt_.reset();
    ++turn_;
    ++failures_;
    ++unheard_;
    timer_.set_after(0s);
  }
}

void Dialler::knock_again() {
  const std::optional<Instant> answered = attempt_->scout ? attempt_->scout->answered : std::nullopt;
  // A link from the other source is a new one, which loses what is in flight. So one more knock must fail first.
  if (answered && !attempt_->link_found && commons_.loop.now() >= *answered + kResendAfter) {
    answered_at_home_ = !is_at_home(attempt_->path->socket());
    failures_ = 0;
    return begin_attempt();
  }
  take_next_secret();
  send();
}

void Dialler::send_scout(Attempt& attempt) {
  if (!answered_at_home_ || !commons_.home || attempt.ephemeral || attempt.link_found) return;
  if (!attempt.scout) {
    const UdpSocket& own = attempt.path->socket();
    auto other =
        UdpSocket::dial(own.flow().peer, is_at_home(own) ? std::nullopt : commons_.home, commons_.options.offload);
    if (!other || is_at_home(**other) == is_at_home(own)) return;
    attempt.scout = Scout{std::make_unique<Path>(commons_, neighbour_, std::move(*other), owner_), ~attempt.said.nonce};
  }
  Handshake knock = attempt.said;
  knock.nonce = attempt.scout->nonce;
  send_on(*attempt.scout->path, knock.encode(attempt.secret));
}

void Dialler::note_challenge(uint64_t nonce) {
  if (!attempt_ || !attempt_->scout || attempt_->scout->nonce != nonce || attempt_->scout->answered) return;
  const Instant now = commons_.loop.now();
  attempt_->scout->answered = now;
  attempt_->gives_up = std::max(attempt_->gives_up, now + 3 * kResendAfter);
}

void Dialler::take_next_secret() {
  const std::vector<crypto::Key>& secrets = commons_.keyring.secrets(neighbour_);
  const size_t place = std::ranges::find(secrets, attempt_->secret) - secrets.begin();
  if (!secrets.empty()) attempt_->secret = secrets[(place + 1) % secrets.size()];
}

void Dialler::look_up() {
  if (lookup_ || !enabled_) return;
  const std::string& name = commons_.map().enrolment(neighbour_).address;
  lookup_.emplace(commons_.loop, name, [this, name](auto found) {
    if (found) looked_up_ = name;
    lookup_.reset();
    const bool was_waiting = dialling_ && !attempt_ && !timer_.armed();
    if (found) addresses_ = std::move(*found);
    if (was_waiting) found ? begin_attempt() : fail(found.error().message);
  });
}

/// A neighbour's firewall may take only the address that the map has for this node. A second line's carrier may pass
/// only the one that the kernel would choose.
bool Dialler::is_turn_of_home() const {
  if (!answered_at_home_ && unheard_ > 0) return unheard_ / addresses_.size() % 2 == 0;
  const bool tries_the_other = dialling_ && failures_ >= kFailuresFromOneSource && turn_ / addresses_.size() % 3 == 0;
  return answered_at_home_.value_or(true) != tries_the_other;
}

Duration Dialler::round_trip_on_the_map() const {
  const network::Network& network = commons_.map().network;
  const auto link = network.link_between(commons_.self(), neighbour_);
  return link ? from_seconds(2e-3 * network.link(*link).latency_ms) : Duration{};
}

Duration Dialler::time_for_a_step() const { return std::max(kStepLimit, kStepLimit / 2 + round_trip_on_the_map()); }

/// While it tries the less likely source, a repair may go unseen.
Duration Dialler::time_to_knock() const {
  if (!commons_.map().network.link_between(commons_.self(), neighbour_) || !commons_.home ||
      is_turn_of_home() == answered_at_home_.value_or(true))
    return time_for_a_step();
  return kStepLimit / 2 + round_trip_on_the_map();
}

bool Dialler::is_at_home(const UdpSocket& socket) const {
  return !commons_.home || socket.flow().local.same_host(*commons_.home);
}

Result<std::shared_ptr<UdpSocket>> Dialler::open_socket() const {
  if (addresses_.empty()) return relaymesh::fail("its address is not known");
  const SocketAddress& peer = addresses_[turn_ % addresses_.size()];
  if (commons_.home && is_turn_of_home()) {
    if (auto socket = UdpSocket::dial(peer, commons_.home, commons_.options.offload)) return socket;
  }
  return UdpSocket::dial(peer, std::nullopt, commons_.options.offload);
}

void Dialler::begin_attempt() {
  const std::vector<crypto::Key>& secrets = commons_.keyring.secrets(neighbour_);
  if (secrets.empty()) return fail("its key in the map is not valid");
  auto socket = open_socket();
  if (!socket) return fail(socket.error().message);
  std::array<uint8_t, 8> nonce{};
  commons_.loop.random().fill_afresh(nonce);
  attempt_ = Attempt{.path = std::make_unique<Path>(commons_, neighbour_, std::move(*socket), owner_),
                     .secret = secrets[turn_ / addresses_.size() % secrets.size()],
                     .said = {.from = commons_.self(),
                              .to = neighbour_,
                              .member = commons_.options.member,
                              .nonce = std::bit_cast<uint64_t>(nonce)},
                     .gives_up = commons_.loop.now() + time_to_knock()};
  if (!waiting_since_) waiting_since_ = commons_.loop.now();
  send();
}

bool Dialler::is_unanswered() const { return waiting_since_ && commons_.loop.now() > *waiting_since_ + kResendAfter; }

void Dialler::presume_unanswered() {
  if (dialling_) waiting_since_ = Instant();
}

void Dialler::send_hello(const Handshake& hello, const crypto::Ephemeral& ephemeral, Duration delay) {
  if (!attempt_) return;
  answered_at_home_ = is_at_home(attempt_->path->socket());
  home_when_answered_ = commons_.home;
  attempt_->said = hello;
  attempt_->ephemeral = ephemeral;
  attempt_->gives_up = commons_.loop.now() + delay + time_for_a_step();
  timer_.set_after(delay);
}

void Dialler::send() {
  if (!attempt_) return;
  send_on(*attempt_->path, attempt_->said.encode(attempt_->secret));
  send_scout(*attempt_);
  timer_.set_after(kResendAfter);
  check_socket();
}

void Dialler::send_on(Path& path, const Datagrams& datagram) {
  owner_.on_dial_sent(datagram.bytes.size() + path.socket().ip_udp_bytes());
  path.send(datagram);
}

void Dialler::check_socket() {
  const int error = attempt_ ? attempt_->path->socket().take_trouble().error : 0;
  if (error == ECONNREFUSED) {
    commons_.heard = commons_.loop.now();
    fail("nothing listens on its UDP port");
  } else if (error != 0) {
    ++unheard_;
    fail(error == EPERM ? "this host's firewall blocks UDP to it" : std::strerror(error));
  }
}

void Dialler::fail(std::string_view reason) {
  owner_.on_dial_failed(reason);
  attempt_.reset();
  waiting_since_.reset();
  ++turn_;
  dialling_ = false;
  start_after_backoff();
}

}  // namespace relaymesh::io
