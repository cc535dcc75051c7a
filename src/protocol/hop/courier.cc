#include "protocol/hop/courier.h"

#include "protocol/reports.h"

namespace relaymesh::protocol {
namespace {

constexpr double kOriginBytesPerSecond = 16e6;
constexpr double kOriginBurstBytes = 8e6;
/// A relay originates only news, which is small and rare, and which no one has agreed to pay more for.
constexpr double kRelayBytesPerSecond = 64e3;
constexpr double kRelayBurstBytes = 512e3;
/// What a message is charged beyond its size, for the work that it takes.
constexpr double kMessageCostBytes = 400;

bool relay_may_send(const Keyring& keyring, const wire::Envelope& envelope) {
  return envelope.cargo >= wire::Cargo::kNews && keyring.is_site(envelope.route.back()) &&
         envelope.route.size() <= wire::kMaxNewsRouteNodes;
}

}  // namespace

void write_macs(Keyring& keyring, wire::Envelope& envelope) {
  for (size_t hop = envelope.macs.size(); hop-- > 0;) {
    envelope.macs[hop] =
        keyring.mac(envelope.route[place_of(envelope) + hop], wire::authenticated_bytes(envelope, hop));
  }
}

wire::Envelope Courier::send(wire::Route route, Bytes body, wire::Cargo cargo, wire::Member member) {
  wire::Envelope envelope{cargo, std::move(route), {context_.clock.read(), ++sent_},
                          {},    std::move(body),  wire::member_extension(member)};
  envelope.macs.resize(envelope.route.size() - 1);
  write_macs(context_.keyring, envelope);
  pass_on(envelope);
  if (on_sent) on_sent(envelope.route);
  return envelope;
}

bool Courier::is_plain(const wire::Route& route) const {
  for (auto node = route.begin() + 1; node != route.end(); ++node) {
    if (std::find(route.begin(), node, *node) != node) return false;
    if (node + 1 != route.end() && context_.keyring.is_site(*node)) return false;
  }
  return true;
}

Ends Courier::owner_of(const wire::Envelope& envelope) const {
  const NodeId origin = envelope.route.front();
  return {origin, context_.keyring.is_site(envelope.route.back()) ? envelope.route.back() : origin};
}

std::optional<Drop> Courier::fault_in(NodeId neighbour, const wire::Envelope& envelope, size_t bytes) {
  const size_t place = place_of(envelope);
  const auto [origin, addressee] = owner_of(envelope);
  const bool from_bank = context_.keyring.is_site(origin);
  if (envelope.route[place] != context_.self() || envelope.route[place - 1] != neighbour ||
      !(from_bank || relay_may_send(context_.keyring, envelope)) || !is_plain(envelope.route)) {
    return Drop::kMisrouted;
  }
  const auto key = context_.keyring.mac_key(origin, wire::authenticated_bytes(envelope, 0), envelope.macs.front());
  if (!key) return Drop::kBadMac;
  if (!context_.replays.is_new(origin, envelope.stamp)) return Drop::kReplayed;
  context_.keyring.set_current_key(origin, *key);
  SplitBudget& budget =
      budgets_.at(context_.now(), {origin, neighbour}, from_bank ? kOriginBytesPerSecond : kRelayBytesPerSecond,
                  from_bank ? kOriginBurstBytes : kRelayBurstBytes);
  if (!budget.take(context_.now(), addressee, static_cast<double>(bytes) + kMessageCostBytes)) return Drop::kOverBudget;
  return std::nullopt;
}

bool Courier::admit(NodeId neighbour, const wire::Envelope& envelope, size_t bytes) {
  const auto fault = fault_in(neighbour, envelope, bytes);
  if (fault) context_.tally.reject(neighbour, bytes, *fault);
  if (!fault && is_timely_message_from_a_peer(envelope)) last_heard_[envelope.route.front()] = context_.now();
  return !fault;
}

bool Courier::is_timely_message_from_a_peer(const wire::Envelope& envelope) const {
  return context_.keyring.is_site(context_.self()) && context_.keyring.is_site(envelope.route.front()) &&
         clock_lead(WallTime(envelope.stamp.sent.unix_s * 1s), context_.runtime.wall_time()) == 0s;
}

std::optional<Instant> Courier::last_heard(NodeId from) const {
  const auto found = last_heard_.find(from);
  return found != last_heard_.end() ? std::optional(found->second) : std::nullopt;
}

void Courier::forward(wire::Envelope envelope) {
  envelope.macs.erase(envelope.macs.begin());
  pass_on(envelope);
}

void Courier::pass_on(const wire::Envelope& envelope) {
  wire::Frame frame = wire::encode(envelope);
  if (envelope.cargo == wire::Cargo::kNews && envelope.macs.size() == 1) frame.member = wire::member_of(envelope);
  context_.queues.send_control(envelope.route[place_of(envelope)], std::move(frame), owner_of(envelope));
}

}  // namespace relaymesh::protocol
