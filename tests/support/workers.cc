#include "support/workers.h"

#include "protocol/budgets.h"

namespace relaymesh::testing {

Workers::Workers(size_t count, Runtime& runtime, wire::Links& links, protocol::EndpointOwner& owner,
                 network::MapPtr map, const network::Credentials& credentials, protocol::EndpointOptions options)
    : count_(count),
      runtime_(runtime),
      switch_(runtime, post_to(count), links, loops(), map, credentials.self,
              [this](const network::Network&, NodeId peer) { return number_for(peer); }) {
  options.budgets = std::make_shared<protocol::Budgets>();
  for (size_t number = 0; number < count; ++number) {
    options.port = &switch_.port(number);
    Endpoint& added =
        *endpoints_.emplace_back(Endpoint::create(runtime, *options.port, owner, map, credentials, options));
    added.on_checked = [this](NodeId to) { on_checked(to); };
    options.port->attach(&added);
  }
}

Workers::~Workers() {
  endpoints_.clear();
  for (size_t number = 0; number < count_; ++number) switch_.port(number).attach(nullptr);
}

std::unique_ptr<protocol::Endpoint> Workers::create(size_t count, Runtime& runtime, wire::Links& links,
                                                    protocol::EndpointOwner& owner, network::MapPtr map,
                                                    const network::Credentials& credentials,
                                                    protocol::EndpointOptions options) {
  if (count == 1) return Endpoint::create(runtime, links, owner, std::move(map), credentials, std::move(options));
  return std::make_unique<Workers>(count, runtime, links, owner, std::move(map), credentials, std::move(options));
}

protocol::Post Workers::post_to(size_t number) {
  return [this, number](Task task) {
    if (held_.contains(number)) return held_[number].push_back(std::move(task));
    runtime_.schedule(runtime_.now() + Duration(runtime_.random().below(300)), lifetime_.guard(std::move(task)));
  };
}

std::vector<protocol::Switch::Worker> Workers::loops() {
  std::vector<protocol::Switch::Worker> all;
  while (all.size() < count_) all.push_back({&runtime_, post_to(all.size())});
  return all;
}

void Workers::hold_posts(size_t number, bool holds) {
  if (holds) return void(held_[number]);
  if (auto held = held_.extract(number)) std::ranges::for_each(held.mapped(), post_to(number));
}

void Workers::set_map(network::MapPtr map, network::Credentials credentials) {
  // Tests ask about a new map at once, so only the lookout may get it late.
  switch_.post(0, [=, this] { worker(0).set_map(map, credentials); });
  for (size_t number = 1; number < count_; ++number) worker(number).set_map(map, credentials);
  switch_.set_map(map);
}

std::optional<Instant> Workers::calling_since() const {
  Instant latest = Instant::min();
  for (const auto& each : endpoints_) {
    const std::optional<Instant> since = each->calling_since();
    if (!since) return std::nullopt;
    latest = std::max(latest, *since);
  }
  return latest;
}

std::vector<protocol::SessionReport> Workers::sessions_active_since(Instant since) const {
  std::vector<protocol::SessionReport> all;
  for (const auto& each : endpoints_) std::ranges::move(each->sessions_active_since(since), std::back_inserter(all));
  std::ranges::sort(all, {}, &protocol::SessionReport::to);
  return all;
}

std::vector<protocol::InboundReport> Workers::inbound() const {
  std::vector<protocol::InboundReport> all;
  for (const auto& each : endpoints_) std::ranges::move(each->inbound(), std::back_inserter(all));
  std::ranges::sort(all, {}, &protocol::InboundReport::from);
  return all;
}

protocol::NodeCounters Workers::counters() const {
  protocol::NodeCounters all = switch_.counters();
  for (const auto& each : endpoints_) {
    const protocol::NodeCounters own = each->counters();
    all.plans += own.plans;
    all.missed_deadlines += own.missed_deadlines;
    for (const auto& [reason, frames] : own.dropped_frames) all.dropped_frames[reason] += frames;
    for (const protocol::LinkCounters& link : own.links) {
      const auto sum = std::ranges::find(all.links, link.neighbour, &protocol::LinkCounters::neighbour);
      if (sum == all.links.end()) continue;
      sum->sent_bytes += link.sent_bytes;
      sum->received_bytes += link.received_bytes;
      sum->rejected_bytes += link.rejected_bytes;
    }
  }
  return all;
}

void Workers::observe(protocol::SymbolsObserver observer) {
  for (const auto& each : endpoints_) each->observe(observer);
}

std::vector<protocol::LinkUsage> Workers::take_usage() {
  std::vector<protocol::LinkUsage> all;
  for (const auto& each : endpoints_) std::ranges::move(each->take_usage(), std::back_inserter(all));
  return all;
}

}  // namespace relaymesh::testing
