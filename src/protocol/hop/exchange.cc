#include "protocol/hop/exchange.h"

#include "base/overloaded.h"

namespace relaymesh::protocol {

Exchange::Exchange(Runtime& runtime, wire::Links& links, Keyring keyring, Site* site, Port* port)
    : context(runtime, links, std::move(keyring), port),
      courier(context),
      plans(context, site),
      tracer(context, courier, plans, links),
      reporter(context, courier, links),
      news(context, courier, site),
      links_(links),
      site_(site) {
  context.on_top_up = std::bind_front(&Reporter::on_top_up, &reporter);
}

void Exchange::set_keyring(Keyring keyring) {
  keyring.learn_from(context.keyring);
  context.keyring = std::move(keyring);
  plans.on_new_map();
  reporter.on_new_map();
}

void Exchange::claim(wire::Claims claims) {
  context.member = claims.member;
  claims_ = std::move(claims);
  for (const NodeId relay : context.network().neighbours(context.self())) send_claims(relay);
}

void Exchange::send_claims(NodeId relay) {
  // The switch claims for all workers.
  if (claims_.member != 0 && context.port == nullptr && context.queues.connection(relay) != 0)
    context.queues.send_control(relay, wire::encode(claims_), {relay, relay});
}

NodeCounters Exchange::counters() const {
  NodeCounters counters = context.tally.snapshot();
  counters.plans = plans.size();
  return counters;
}

void Exchange::on_link_up(NodeId neighbour) {
  const auto link = context.network().link_between(context.self(), neighbour);
  context.queues.on_link_up(neighbour, link ? context.network().link(*link).capacity_mbps : 0);
  send_claims(neighbour);
  reporter.on_link(neighbour, true);
  if (context.worker() == 0) news.on_back(neighbour);
}

void Exchange::on_link_down(NodeId neighbour, wire::LinkLoss /*loss*/) {
  context.queues.on_link_down(neighbour);
  tracer.on_link_down(neighbour);
  reporter.on_link(neighbour, false);
}

void Exchange::on_link_silent(NodeId neighbour, bool silent) {
  tracer.on_link_silent(neighbour, silent);
  reporter.on_link(neighbour, !silent && context.queues.connection(neighbour) != 0);
}

void Exchange::on_member(NodeId neighbour, wire::Member member, wire::MemberLink state) {
  context.queues.on_member(neighbour, member, state);
  on_link_silent(neighbour, !context.queues.a_member_answers(neighbour));
}

void Exchange::on_writable(NodeId neighbour) { context.queues.on_writable(neighbour); }

void Exchange::on_frame(NodeId neighbour, Buffer frame) {
  const size_t bytes = frame.size();
  context.tally.link(neighbour).received_bytes += bytes;
  if (wire::is_of_unknown_kind(frame.view())) return context.tally.drop(Drop::kUnknownKind);
  auto parsed = wire::parse_frame(frame);
  if (!parsed) {
    context.tally.reject(neighbour, bytes, Drop::kMalformed);
    return links_.close(neighbour, "it sent a malformed frame");
  }
  std::visit(Overloaded{
                 [&](const wire::SignedPlan& plan) { plans.on_plan(neighbour, plan, bytes); },
                 [&](const wire::PlanWanted& wanted) { plans.on_plan_wanted(neighbour, wanted.plan); },
                 [&](const wire::SymbolsFrame& symbols) { plans.on_symbols(neighbour, symbols, bytes); },
                 [&](wire::Envelope& envelope) { on_envelope(neighbour, std::move(envelope), bytes); },
                 [&](const wire::TraceReply& reply) { tracer.on_reply(neighbour, reply, bytes); },
                 [&](wire::Claims& claims) { context.queues.on_claims(neighbour, std::move(claims)); },
             },
             *parsed);
}

void Exchange::on_envelope(NodeId neighbour, wire::Envelope envelope, size_t bytes) {
  if (!courier.admit(neighbour, envelope, bytes)) return;
  if (envelope.cargo == wire::Cargo::kTrace) return tracer.on_trace(std::move(envelope));
  if (envelope.macs.size() > 1) return courier.forward(std::move(envelope));
  if (envelope.cargo == wire::Cargo::kWatch) return reporter.on_watch(envelope);
  if (envelope.cargo == wire::Cargo::kNews) return news.on_link_state(envelope);
  if (envelope.cargo != wire::Cargo::kMessage) return context.tally.drop(Drop::kUnknownKind);
  if (site_ == nullptr) return context.tally.drop(Drop::kMisrouted);
  site_->on_message(envelope);
}

}  // namespace relaymesh::protocol
