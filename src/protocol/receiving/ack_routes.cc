#include "protocol/receiving/ack_routes.h"

#include "protocol/detours.h"

namespace relaymesh::protocol {
namespace {

constexpr Duration kCalmAfter = 1s;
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

const wire::Route* AckRoutes::one() const {
  const bool is_calm = context_.now() >= std::max(allowed_from_, calm_from_) && whole_ + wire::kWholeFor >= decodable_;
  return is_calm && routes_.size() > 1 && context_.queues.connection(routes_.front()[1]) != 0 ? routes_.data()
                                                                                              : nullptr;
}

}  // namespace relaymesh::protocol
