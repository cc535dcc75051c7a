#include "protocol/key_finder.h"

#include <utility>

#include "protocol/blame/auditor.h"

namespace relaymesh::protocol {
namespace {

constexpr Duration kAskAgainAfter = 200ms;
/// The node may come back on another machine, which has another of its keys.
constexpr Duration kAnswerLasts = 10s;

}  // namespace

KeyFinder::KeyFinder(Exchange& exchange, Meter& meter)
    : exchange_(exchange), context_(exchange.context), meter_(meter), timer_(context_.runtime, [this] {
        for (const wire::Route& route : std::exchange(due_, {})) ask(route);
      }) {
  exchange_.courier.on_sent = std::bind_front(&KeyFinder::on_sent, this);
}

void KeyFinder::on_new_map() {
  searches_.clear();
  due_.clear();
}

void KeyFinder::doubt(NodeId node) {
  const auto search = searches_.find(node);
  if (search != searches_.end()) search->second.next = std::min(search->second.next, context_.now() + kAskAgainAfter);
}

void KeyFinder::on_sent(const wire::Route& route) {
  for (auto node = route.begin() + 1; node != route.end(); ++node) {
    if (!context_.network().has(*node) || context_.keyring.map()->enrolment(*node).keys.size() < 2) continue;
    Search& search = searches_[*node];
    if (context_.now() < search.next) continue;
    search.next = context_.now() + kAskAgainAfter;
    due_.emplace_back(route.begin(), node + 1);
    timer_.set_within(0s);
  }
}

void KeyFinder::ask(const wire::Route& route) {
  wire::TraceQuery query;
  query.timeouts_ms.resize(route.size() - 1);
  Duration timeout{};
  for (size_t hop = route.size() - 1; hop-- > 0;) {
    timeout += time_across(exchange_, {route[hop], route[hop + 1]});
    query.timeouts_ms[hop] = std::min(timeout, wire::kMaxWait) / 1ms;
  }
  const auto on_answer = [this, route](const TraceResult& result) {
    meter_.count_trace_reply(context_.self(), route, result);
    if (result.hops.size() == route.size()) searches_[route.back()] = {context_.now() + kAnswerLasts};
  };
  Keyring& keyring = context_.keyring;
  const NodeId node = route.back();
  const size_t known = keyring.current_key(node);
  keyring.set_current_key(node, (known + searches_[node].unanswered++) % keyring.map()->enrolment(node).keys.size());
  meter_.count_envelope(context_.self(), exchange_.tracer.start(route, query, on_answer));
  keyring.set_current_key(node, known);
}

}  // namespace relaymesh::protocol
