#include "protocol/receiving/ack_routes.h"

#include "protocol/detours.h"

namespace relaymesh::protocol {
namespace {

constexpr Duration kCalmAfter = 1s;
constexpr Duration kWaitForWhole = 10ms;
/// A route may be this much longer for each wake-up that it saves.
constexpr Duration kHopWorth = 3ms;

}  // namespace

void AckRoutes::on_poll(const wire::Poll& poll) {
  routes_.clear();
  for (const wire::Route& route : poll.ack_routes) {
    if (route.front() == sender_ && route.back() == context_.self()) routes_.emplace_back(route.rbegin(), route.rend());
  }
  std::ranges::stable_sort(routes_, {}, [this](const wire::Route& route) {
    return latency_of(context_.network(), route) + kHopWorth * std::ssize(route);
  });
  allowed_from_ = poll.alone_after ? context_.now() + *poll.alone_after : Instant::max();
}

void AckRoutes::on_trouble() { calm_from_ = context_.now() + kCalmAfter; }

bool AckRoutes::is_calm() const {
  return context_.now() >= std::max(allowed_from_, calm_from_) && routes_.size() > 1 &&
         context_.queues.connection(routes_.front()[1]) != 0;
}

const wire::Route* AckRoutes::one() const { return is_calm() && is_whole() ? routes_.data() : nullptr; }

Instant AckRoutes::hopes_until() const {
  return is_calm() && !is_whole() ? decodable_ + kWaitForWhole : Instant::min();
}

}  // namespace relaymesh::protocol
