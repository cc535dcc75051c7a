#include "link/link_keeper.h"

#include "io/log.h"

namespace relaymesh::io {
namespace {

/// A link that breaks sooner than this does not reset the back-off.
constexpr Duration kSteadyLink = 5s;
constexpr Duration kSupersededQuiet = 10min;
constexpr Duration kUnreachableAfter = 1500ms;
constexpr size_t kMostTroublesLogged = 16;
/// Each takes a quarter of a millisecond of CPU.
constexpr double kHellosPerSecond = 10;
/// Of the core's time, for one link's frames. Their size says little: a small forged one can cost a signature's check,
/// and every other link waits for the turn to end.
constexpr Duration kMostWorkInATurn = 500us;
/// A link that falls behind also gets as long as the rest of the turn took, or a busy gateway would hear its answers
/// only after their timeouts.
constexpr Duration kMostExtraWork = 20ms;

}  // namespace

LinkKeeper::LinkKeeper(LinkCommons& commons, NodeId id, wire::Member member, LinkAccount& account, Owner& owner)
    : commons_(commons),
      id_(id),
      member_(member),
      account_(account),
      owner_(owner),
      dialler_(commons, id, *this),
      porter_(commons.loop.random()),
      hellos_(kHellosPerSecond, 2 * kHellosPerSecond),
      renewal_(commons.loop, [this] { ask_for_renewal(); }),
      down_since_(commons.loop.now()),
      wake_(commons.loop, [this] { deliver(kMostWorkInATurn + extra_work_); }) {}

LinkKeeper::~LinkKeeper() {
  if (link_) link_->path().send(link_->connection().close(commons_.loop.now()));
}

std::string LinkKeeper::name() const {
  const std::string& node = commons_.map().network.node(id_).name;
  return member_ == 0 ? node : fmt::format("{}.{}", node, member_);
}

bool LinkKeeper::in_touch() const { return link_ && measures().silent_for < wire::kOutOfTouchAfter; }

bool LinkKeeper::is_at(const SocketAddress& peer) const {
  return link_ && link_->path().socket().flow().peer.same_host(peer);
}

void LinkKeeper::take_back() {
  if (link_) link_->take_back();
}

void LinkKeeper::count_sent(size_t ip_bytes) {
  take_back();
  account_.sent_ip_bytes += ip_bytes;
}

void LinkKeeper::on_arrival(const Arrival& arrival, const Flow& flow) {
  if (commons_.shaper == nullptr) return take(arrival, flow);
  commons_.shaper->receive(id_, arrival, lifetime_.guard([this, flow](const Arrival& shaped) {
    if (!link_ || !link_->pass_on(shaped, flow)) take(shaped, flow);
  }));
}

void LinkKeeper::take(const Arrival& arrival, const Flow& flow) {
  bool has_newest = false;
  for (Arrival rest = arrival; !rest.bytes.empty();) {
    if (rest.bytes.front() == kHandshakePacket) {
      on_handshake(rest.take_first(), flow);
      has_newest = false;
    } else if (link_) {
      has_newest = link_->connection().receive_from(rest) || has_newest;
    } else {
      rest.take_first();
    }
  }
  if (has_newest) link_->follow(flow);
  deliver(kMostWorkInATurn + extra_work_);
}

void LinkKeeper::deliver(Duration most_work) {
  while (link_ && work_in_turn_ < most_work && (is_read() || most_work == Duration::max())) {
    Buffer frame = link_->take_frame();
    if (frame.empty()) break;
    const Instant began = commons_.loop.now();
    commons_.listener->on_frame(id_, std::move(frame));
    const Duration took = commons_.loop.now() - began;
    work_in_turn_ += took;
    commons_.work += took;
  }
  flush_soon();
}

bool LinkKeeper::writable() {
  const bool room = link_ && link_->writable();
  owes_writable_ = owes_writable_ || !room;
  return room;
}

void LinkKeeper::send(wire::Frame frame) {
  RM_CHECK(frame.size() <= wire::kMaxFrameBytes);
  if (!link_ || frame.size() == 0) return;
  link_->send(std::move(frame));
  flush_soon();
}

void LinkKeeper::flush_soon() {
  if (!std::exchange(flush_due_, true)) commons_.loop.at_end_of_turn(lifetime_.guard([this] { flush(); }));
}

void LinkKeeper::end_turn() {
  const bool is_behind = std::exchange(work_in_turn_, {}) >= kMostWorkInATurn;
  // A clock that stands still while any link's frames are worked on.
  const Instant other_time = commons_.loop.now() - commons_.work;
  const std::optional<Instant> before = std::exchange(behind_at_, is_behind ? std::optional(other_time) : std::nullopt);
  extra_work_ = is_behind && before ? std::min(other_time - *before, kMostExtraWork) : Duration();
}

void LinkKeeper::flush() {
  if (link_ && !link_->is_lent() && link_->connection().is_about_to_ask(commons_.loop.now())) link_->path().catch_up();
  flush_due_ = false;
  end_turn();
  dialler_.check_socket();
  // A thread whose frames are not collected would not tell of room either.
  if (link_) is_read() ? link_->tend_loan() : link_->take_back();
  if (link_ && !link_->is_lent()) transmit();
  if (!link_) return announce_loss(wire::LinkLoss::kClosed);
  if (!link_->is_lent()) watch_over_link();
  if (!link_) return;

  const Instant when = is_read() ? link_->wake_at() : link_->connection().wake_at();
  const bool has_frames = !is_read() || when == Instant();
  if (has_frames != unread_since_.has_value())
    unread_since_ = has_frames ? std::optional(commons_.loop.now()) : std::nullopt;
  if (!wake_.armed() || when != wake_at_) wake_.set(wake_at_ = when);
  if (!owes_writable_ || !link_->writable()) return;
  owes_writable_ = false;
  // On the next turn, or a fast link could keep this one from ending.
  commons_.loop.post(lifetime_.guard([this] {
    if (link_) commons_.listener->on_writable(id_);
  }));
}

void LinkKeeper::transmit() {
  link_->transmit();
  // The neighbour may close the link as soon as its frames are acknowledged.
  if (const auto ending = link_->connection().ending()) {
    if (!ending->malformed) deliver(Duration::max());
    if (link_) end_link(*ending);
  }
}

void LinkKeeper::watch_over_link() {
  if (link_->wants_new_path()) link_->try_path(dialler_.open_socket());
  const Connection& connection = link_->connection();
  const Instant now = commons_.loop.now();
  link_->path().rest(connection.needs_input_at(), connection.longest_unread());
  follow_silence(connection.silent(now));
  // The links with a bank's members share an account, so they share a thread too.
  if (!link_ || member_ != 0 || !is_read() || !link_->wants_thread(now)) return;
  link_->lend({lifetime_.guard([this] { deliver(kMostWorkInATurn + extra_work_); }),
               lifetime_.guard([this](const Arrival& arrival, const Flow& flow) { take(arrival, flow); })});
}

void LinkKeeper::follow_silence(bool silent) {
  if (std::exchange(announced_silent_, silent) == silent) return;
  // The neighbour may have lost the link, or the path may have lost this pair of ports.
  silent ? dialler_.start() : dialler_.stop();
  silent ? log_warning("link_silent", {{"neighbour", name()}}) : log_info("link_answers", {{"neighbour", name()}});
  owner_.on_silent(member_, silent);
}

void LinkKeeper::close(std::string_view reason) {
  if (link_) end_link({.reason = std::string(reason), .malformed = true});
}

void LinkKeeper::end_link(const Connection::Ending& ending) {
  if (ending.malformed) ++commons_.statistics.malformed_frames;
  const bool may_have_stalled = !ending.malformed && !link_->connection().refused(commons_.loop.now());
  drop_link(ending.reason);
  if (may_have_stalled) dialler_.presume_unanswered();
  if (ending.close) step_down(ending.close->succession);
}

void LinkKeeper::drop_link(std::string_view reason, const Control::Close& close) {
  log_warning("link_down", {{"neighbour", name()}, {"reason", reason}});
  trouble_ = reason;
  const Instant now = commons_.loop.now();
  link_->path().send(link_->connection().close(now, close));
  own_drops_ += link_->take_drops();
  link_.reset();
  down_since_ = now;
  logged_troubles_.clear();
  wake_.cancel();
  if (now - peer_.since >= kSteadyLink) dialler_.note_steady_link();
  dialler_.start_after_backoff();
  flush_soon();
}

bool LinkKeeper::step_down(const std::optional<crypto::Signature>& succession) {
  if (!succession) return false;
  const NodeId self = commons_.self();
  if (commons_.keyring.signing_key(self, kSuccessionPurpose, succession_of(self, commons_.process()), *succession)) {
    trouble_ = "a newer process holds this node's key";
  } else if (commons_.options.member == 0 &&
             is_proof_of_group(self, commons_.keyring.identity().public_key(), *succession)) {
    trouble_ =
        "a group holds this node's key, so its store is from before the group. Start it as a member, or rotate the key "
        "if the group is gone for good";
  } else {
    return false;
  }
  if (link_) drop_link(std::string(trouble_));
  log_error("link_superseded", {{"neighbour", name()}, {"reason", trouble_}});
  dialler_.rest_until(commons_.loop.now() + kSupersededQuiet);
  // The core hears of this only as the loss of a link.
  if (!std::exchange(announced_up_, true)) owner_.on_up(member_);
  announce_loss(wire::LinkLoss::kSuperseded);
  return true;
}

void LinkKeeper::announce_loss(wire::LinkLoss loss) {
  announced_silent_ = false;
  if (std::exchange(announced_up_, false)) owner_.on_down(member_, loss);
}

void LinkKeeper::on_dial_failed(std::string_view reason) {
  if (link_) return;
  trouble_ = reason;
  // A neighbour that is only restarting is not worth a line, and each reason is worth one.
  if (commons_.loop.now() - down_since_ < kUnreachableAfter || logged_troubles_.size() >= kMostTroublesLogged) return;
  if (logged_troubles_.insert(trouble_).second)
    log_warning("link_unreachable", {{"neighbour", name()}, {"reason", reason}});
}

void LinkKeeper::on_new_map() {
  ask_for_renewal();
  if (!link_) return dialler_.start_afresh();
  dialler_.look_up();
  link_->connection().set_mbps(terms().mbps, terms().incoming_mbps);
  flush_soon();
}

void LinkKeeper::dismiss(std::string_view reason, const Control::Close& close) {
  if (link_) drop_link(reason, close);
  announce_loss(wire::LinkLoss::kClosed);
}

wire::LinkMeasures LinkKeeper::measures() const {
  if (link_) {
    wire::LinkMeasures measures = link_->measures();
    if (unread_since_) measures.unread_for = commons_.loop.now() - *unread_since_;
    return measures;
  }
  return {.dials_unanswered = dialler_.is_unanswered(),
          .sent_ip_bytes = account_.sent_ip_bytes,
          .repair_ip_bytes = account_.repair_ip_bytes};
}

uint64_t LinkKeeper::own_drops() { return own_drops_ += link_ ? link_->take_drops() : 0; }

LinkReport LinkKeeper::report() const {
  const LinkTerms rented = terms();
  return {.neighbour = id_,
          .measures = measures(),
          .map_round_trip = rented.round_trip,
          .map_mbps = rented.mbps,
          .mtu = link_ ? link_->packet_bytes() : 0,
          .false_datagrams = link_ ? link_->false_datagrams() : account_.false_datagrams,
          .is_on_thread = link_ && link_->is_lent(),
          .trouble = trouble_};
}

}  // namespace relaymesh::io
