#include "node/key_spreader.h"

#include <set>

#include "network/authority.h"
#include "network/signed_map.h"
#include "wire/frames.h"

namespace relaymesh::node {
namespace {

constexpr Duration kAskEvery = 1s;
/// A neighbour drops a request that is over its allowance.
constexpr Duration kAskAgainAfter = 10s;
/// After a root that did not help. It is long enough for the neighbour's allowance to grow.
constexpr Duration kAskAfterAnswer = 2min;
/// For a neighbour that says it has a newer map to show it.
constexpr Duration kRootsTime = 3s;
/// A link that is dialled takes two, and its first frame half of one more.
constexpr int kRoundTripsToHear = 4;
constexpr double kRootsPerSecond = 1.0 / 60;
/// As many as a bank has members.
constexpr double kRootsAtOnce = 16;
/// From each neighbour. A handshake that is dropped is tried again.
constexpr size_t kMostHeldFrames = 1024;
constexpr size_t kMostHeldFrameBytes = 4096;
constexpr size_t kMostPieceBytes = wire::kMaxFrameBytes - 32;

bool is_from_a_peer(const Buffer& frame) {
  const std::optional<wire::ParsedFrame> parsed = wire::parse_frame(frame);
  const auto* envelope = parsed ? std::get_if<wire::Envelope>(&*parsed) : nullptr;
  return envelope != nullptr && envelope->cargo == wire::Cargo::kMessage;
}

}  // namespace

KeySpreader::KeySpreader(Runtime& runtime, Membership& membership, wire::Links& links, wire::LinkListener& core,
                         wire::Member member)
    : runtime_(runtime),
      membership_(membership),
      links_(links),
      core_(core),
      member_(member),
      told_version_(membership.keys_version()),
      holding_(!membership.map()->network.is_relay(membership.credentials().self)) {
  membership.on_change(lifetime_.guard([this] { review_timer_.set_within(0s); }));
  if (membership.credentials().keys.size() > 1) key_timer_.set_after(kKeysTurn);
}

void KeySpreader::try_next_key() {
  key_timer_.set_after(kKeysTurn);
  membership_.try_next_key();
}

void KeySpreader::on_link_up(NodeId neighbour) {
  peers_[{neighbour, 0}] = {};
  tell({neighbour, 0});
  if (holding_ && !release_timer_.armed()) release_timer_.set_after(time_for_uplinks());
  core_.on_link_up(neighbour);
}

void KeySpreader::on_link_down(NodeId neighbour, wire::LinkLoss loss) {
  peers_.erase({neighbour, 0});
  core_.on_link_down(neighbour, loss);
}

void KeySpreader::on_member(NodeId neighbour, wire::Member member, wire::MemberLink state) {
  if (state == wire::MemberLink::kDown) {
    peers_.erase({neighbour, member});
  } else if (peers_.try_emplace({neighbour, member}).second) {
    tell({neighbour, member});
  }
  core_.on_member(neighbour, member, state);
}

void KeySpreader::on_frame(NodeId neighbour, Buffer frame) {
  // A link can come up at this end alone. Only a frame shows that the neighbour took this node's key.
  if (key_timer_.armed()) key_timer_.cancel();
  if (std::optional<wire::MapNotice> notice = wire::parse_map_notice(frame)) {
    const auto peer = peers_.find({neighbour, notice->member});
    if (peer != peers_.end()) on_notice(peer->first, peer->second, *notice);
  } else if (!holding_ || !is_from_a_peer(frame)) {
    core_.on_frame(neighbour, std::move(frame));
  } else if (auto& held = peers_[{neighbour, 0}].held;
             held.size() < kMostHeldFrames && frame.size() <= kMostHeldFrameBytes) {
    held.push_back(Buffer::copy_of(frame.view()));
  }
}

void KeySpreader::tell(Connection connection, wire::MapNotice notice) {
  notice.member = member_;
  notice.version = membership_.keys_version();
  wire::Frame frame = wire::encode(notice);
  frame.member = connection.second;
  links_.send(connection.first, std::move(frame));
}

void KeySpreader::take_piece(Peer& peer, const wire::MapNotice& notice) {
  const ByteView piece = notice.root.view();
  peer.start_of_root.insert(peer.start_of_root.end(), piece.begin(), piece.end());
  peer.owes_root = notice.root_goes_on && peer.start_of_root.size() < network::kMaxSignedMapBytes;
  peer.ask_again_at = runtime_.now() + kAskAfterAnswer;
  if (!peer.owes_root) peer.root = Buffer::copy_of(std::exchange(peer.start_of_root, {}));
}

void KeySpreader::on_notice(Connection connection, Peer& peer, const wire::MapNotice& notice) {
  peer.version = notice.version;
  if (notice.wants_root) answer(connection);
  if (!notice.root.empty() && peer.owes_root) take_piece(peer, notice);
  if (holding_ || !peer.root.empty()) review_timer_.set_within(0s);
  if (!is_worth_asking(peer)) return;
  if (holding_ && peer.asked_for == 0) return ask(connection, peer);
  // The newer map may have withdrawn the key in use here, and its holders then drop all that this node says.
  const bool is_rotating = membership_.map()->enrolment(membership_.credentials().self).keys.size() > 1;
  // Under a quorum, only the root vouches for the terms in the plans that its holders now send.
  const bool is_urgent = is_rotating || network::quorum_in_force(*membership_.map()).threshold > 1;
  ask_timer_.set_by(is_urgent ? std::max(runtime_.now(), asked_at_ + kAskEvery) : runtime_.now() + kCoordinatorsTime);
}

void KeySpreader::answer(Connection connection) {
  auto& allowance = allowances_.try_emplace(connection.first, kRootsPerSecond, kRootsAtOnce).first->second;
  if (!allowance.take(runtime_.now())) return;
  const Buffer& root = membership_.signed_keys();
  for (size_t start = 0; start < root.size(); start += kMostPieceBytes) {
    const size_t rest = root.size() - start;
    tell(connection,
         {.root = root.slice(start, std::min(rest, kMostPieceBytes)), .root_goes_on = rest > kMostPieceBytes});
  }
}

bool KeySpreader::is_worth_asking(const Peer& peer) const {
  return peer.version.value_or(0) > std::max(membership_.keys_version(), peer.asked_for);
}

void KeySpreader::ask(Connection connection, Peer& peer) {
  peer.asked_for = peer.version.value_or(0);
  peer.owes_root = true;
  peer.ask_again_at = runtime_.now() + kAskAgainAfter;
  again_timer_.set_within(kAskAgainAfter);
  tell(connection, {.wants_root = true});
}

/// One at a time, since a root is large and one true answer is enough. No liar gets a second turn before the rest.
void KeySpreader::ask_in_turn() {
  auto next = peers_.upper_bound(last_asked_);
  for (size_t left = peers_.size(); left > 0; --left, ++next) {
    if (next == peers_.end()) next = peers_.begin();
    if (!is_worth_asking(next->second)) continue;
    last_asked_ = next->first;
    asked_at_ = runtime_.now();
    ask(next->first, next->second);
    return ask_timer_.set_after(kAskEvery);
  }
}

void KeySpreader::ask_again() {
  for (auto& [connection, peer] : peers_) {
    if (peer.version.value_or(0) <= membership_.keys_version()) continue;
    again_timer_.set_within(kAskEvery);
    if (runtime_.now() < peer.ask_again_at) continue;
    peer.asked_for = 0;
    ask_timer_.set_by(std::max(runtime_.now(), asked_at_ + kAskEvery));
  }
}

void KeySpreader::review() {
  std::vector<std::pair<NodeId, Buffer>> roots;
  for (auto& [connection, peer] : peers_) {
    if (!peer.root.empty()) roots.emplace_back(connection.first, std::exchange(peer.root, {}));
  }
  for (auto& [neighbour, root] : roots) membership_.take_keys(neighbour, std::move(root));
  if (std::exchange(told_version_, membership_.keys_version()) != membership_.keys_version()) {
    for (const auto& [connection, peer] : peers_) tell(connection);
    // The version falls if its signer is withdrawn.
    again_timer_.set_within(kAskAgainAfter);
  }
  if (holding_ && has_heard_enough()) release();
}

/// Every uplink, or more than any session allows to be bad, has said that it knows of nothing newer.
bool KeySpreader::has_heard_enough() const {
  const network::Network& network = membership_.map()->network;
  const NodeId self = membership_.credentials().self;
  size_t relays = 0;
  std::set<std::string_view> carriers;
  for (const auto& [connection, peer] : peers_) {
    if (!peer.version || *peer.version > membership_.keys_version() || !network.is_relay(connection.first)) continue;
    ++relays;
    carriers.insert(network.node(connection.first).carrier);
  }
  return relays == network.neighbours(self).size() ||
         std::ranges::all_of(network.sessions(), [&](const network::Session& session) {
           return (session.from != self && session.to != self) ||
                  (session.unit == network::FailureUnit::kCarrier ? carriers.size() : relays) > session.z;
         });
}

Duration KeySpreader::time_for_uplinks() const {
  const network::Network& network = membership_.map()->network;
  const NodeId self = membership_.credentials().self;
  double longest_ms = 0;
  for (const auto& links : {network.links_from(self), network.links_to(self)}) {
    for (const LinkId link : links) longest_ms = std::max(longest_ms, network.link(link).latency_ms);
  }
  return kUplinksTime + from_ms(2 * kRoundTripsToHear * longest_ms);
}

/// With z uplinks down, a session must still run on the rest. So the wait has an end.
void KeySpreader::stop_waiting() {
  review();
  if (!holding_) return;
  const auto owes_root = [](const auto& entry) { return entry.second.owes_root; };
  if (!std::exchange(has_waited_for_a_root_, true) && std::ranges::any_of(peers_, owes_root))
    return release_timer_.set_after(kRootsTime);
  release();
}

void KeySpreader::release() {
  holding_ = false;
  release_timer_.cancel();
  on_heard_enough();
  std::vector<std::pair<NodeId, Buffer>> held;
  for (auto& [connection, peer] : peers_) {
    for (Buffer& frame : std::exchange(peer.held, {})) held.emplace_back(connection.first, std::move(frame));
  }
  for (auto& [neighbour, frame] : held) core_.on_frame(neighbour, std::move(frame));
}

}  // namespace relaymesh::node
