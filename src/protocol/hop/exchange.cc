#include "protocol/hop/exchange.h"

#include "base/overloaded.h"

namespace relaymesh::protocol {

Exchange::Exchange(Runtime& runtime, wire::Links& links, Keyring keyring, Site* site)
    : context(runtime, links, std::move(keyring)),
      courier(context),
      plans(context, site),
      tracer(context, courier, plans),
      links_(links),
      site_(site) {}

void Exchange::set_keyring(Keyring keyring) {
  context.keyring = std::move(keyring);
  plans.sweep();
}

NodeCounters Exchange::counters() const {
  NodeCounters counters = context.tally.snapshot();
  counters.plans = plans.size();
  return counters;
}

void Exchange::on_link_up(NodeId neighbour) { context.queues.on_link_up(neighbour); }

void Exchange::on_link_down(NodeId neighbour, wire::LinkLoss /*loss*/) {
  context.queues.on_link_down(neighbour);
  tracer.on_link_down(neighbour);
}

void Exchange::on_writable(NodeId neighbour) { context.queues.on_writable(neighbour); }

void Exchange::on_frame(NodeId neighbour, Buffer frame) {
  const size_t bytes = frame.size();
  context.tally.link(neighbour).received_bytes += bytes;
  auto parsed = wire::parse_frame(frame);
  if (!parsed) {
    context.tally.reject(neighbour, bytes, Drop::kMalformed);
    return links_.close(neighbour, "it sent a malformed frame, or speaks another version of the protocol");
  }
  std::visit(Overloaded{
                 [&](const wire::SignedPlan& plan) { plans.on_plan(neighbour, plan, bytes); },
                 [&](const wire::PlanWanted& wanted) { plans.on_plan_wanted(neighbour, wanted.plan); },
                 [&](const wire::SymbolsFrame& symbols) { plans.on_symbols(neighbour, symbols, bytes); },
                 [&](wire::Envelope& envelope) { on_envelope(neighbour, std::move(envelope), bytes); },
                 [&](const wire::TraceReply& reply) { tracer.on_reply(neighbour, reply, bytes); },
             },
             *parsed);
}

void Exchange::on_envelope(NodeId neighbour, wire::Envelope envelope, size_t bytes) {
  if (!courier.admit(neighbour, envelope, bytes)) return;
  if (envelope.trace) return tracer.on_trace(std::move(envelope));
  if (envelope.macs.size() > 1) return courier.forward(std::move(envelope));
  if (site_ == nullptr) return context.tally.drop(Drop::kMisrouted);
  site_->on_message(envelope);
}

}  // namespace relaymesh::protocol
