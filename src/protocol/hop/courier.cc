#include "protocol/hop/courier.h"

namespace relaymesh::protocol {
namespace {

constexpr double kOriginBytesPerSecond = 16e6;
constexpr double kOriginBurstBytes = 4e6;
/// What a message is charged beyond its size, for the work that it takes.
constexpr double kMessageCostBytes = 400;

}  // namespace

void write_macs(Keyring& keyring, wire::Envelope& envelope) {
  for (size_t hop = envelope.macs.size(); hop-- > 0;) {
    envelope.macs[hop] =
        keyring.mac(envelope.route[place_of(envelope) + hop], wire::authenticated_bytes(envelope, hop));
  }
}

Courier::Courier(Context& context)
    : context_(context), last_stamp_{static_cast<uint32_t>(context.runtime.random().next())} {}

wire::Envelope Courier::send(wire::Route route, Bytes body, bool trace) {
  ++last_stamp_.count;
  wire::Envelope envelope{trace, std::move(route), last_stamp_, {}, std::move(body)};
  envelope.macs.resize(envelope.route.size() - 1);
  write_macs(context_.keyring, envelope);
  context_.queues.send_control(envelope.route[1], wire::encode(envelope));
  return envelope;
}

std::optional<Drop> Courier::fault_in(NodeId neighbour, const wire::Envelope& envelope, size_t bytes) {
  const size_t place = place_of(envelope);
  const NodeId origin = envelope.route.front();
  const bool passing = envelope.macs.size() > 1;
  if (envelope.route[place] != context_.self() || envelope.route[place - 1] != neighbour ||
      !context_.keyring.is_site(origin) || (passing && context_.keyring.is_site(context_.self()))) {
    return Drop::kMisrouted;
  }
  if (!context_.keyring.has_mac(origin, wire::authenticated_bytes(envelope, 0), envelope.macs.front())) {
    return Drop::kBadMac;
  }
  if (!replays_.is_new(origin, envelope.stamp)) return Drop::kReplayed;
  TokenBucket& budget =
      budgets_.try_emplace({origin, neighbour}, kOriginBytesPerSecond, kOriginBurstBytes).first->second;
  if (!budget.take(context_.now(), static_cast<double>(bytes) + kMessageCostBytes)) return Drop::kOverBudget;
  return std::nullopt;
}

bool Courier::admit(NodeId neighbour, const wire::Envelope& envelope, size_t bytes) {
  const auto fault = fault_in(neighbour, envelope, bytes);
  if (fault) context_.tally.reject(neighbour, bytes, *fault);
  return !fault;
}

void Courier::forward(wire::Envelope envelope) {
  envelope.macs.erase(envelope.macs.begin());
  context_.queues.send_control(envelope.route[place_of(envelope)], wire::encode(envelope));
}

}  // namespace relaymesh::protocol
