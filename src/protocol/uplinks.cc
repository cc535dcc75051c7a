#include "protocol/uplinks.h"

#include <utility>

#include "protocol/blame/auditor.h"
#include "protocol/blame/shortfall.h"

namespace relaymesh::protocol {
namespace {

constexpr Duration kTick = 200ms;
/// The first tick may come just after a frame, and the second sends the first trace.
constexpr int kTicksToAsk = 2;
constexpr int kTicksToSilence = 4;
constexpr Duration kSlowLinkTime = 1s;
/// A later batch waits for a check of its own routes.
constexpr Duration kAwakeFor = 5s;

}  // namespace

Uplinks::Uplinks(Exchange& exchange, Outlook& outlook, Meter& meter, Listener changed)
    : exchange_(exchange),
      context_(exchange.context),
      outlook_(outlook),
      meter_(meter),
      changed_(std::move(changed)),
      timer_(context_.runtime, [this] { on_tick(); }) {}

void Uplinks::on_traffic() {
  if (wake_lookout && context_.now() + kAwakeFor < awake_until_ + kTick) return;
  awake_until_ = context_.now() + kAwakeFor;
  if (wake_lookout) return wake_lookout();
  if (!timer_.armed()) timer_.set_after(kTick);
}

void Uplinks::on_heard(NodeId relay) {
  if (wake_lookout) return;
  uplinks_[relay].quiet_ticks = 0;
  set_silent(relay, false);
}

void Uplinks::set_silent(NodeId relay, bool is_silent) {
  if (std::exchange(uplinks_[relay].is_silent, is_silent) != is_silent) changed_(relay, is_silent);
}

void Uplinks::on_tick() {
  if (context_.stalled_at() > context_.now() - kTick) return timer_.set_after(kTick);
  bool any_is_silent = false;
  for (NodeId relay : context_.network().neighbours(context_.self())) {
    if (context_.queues.connection(relay) == 0) continue;
    Uplink& uplink = uplinks_[relay];
    const Instant heard = context_.port != nullptr ? context_.port->heard_at(relay) : Instant();
    if (std::exchange(uplink.heard, heard) < heard) on_heard(relay);
    const Duration usual = time_across(exchange_, {context_.self(), relay});
    // On a slow link, a question in every tick would leave no room for the answers.
    if (++uplink.quiet_ticks >= kTicksToAsk && uplink.quiet_ticks % (1 + usual / kSlowLinkTime) == 0) ask(relay);
    if (uplink.quiet_ticks >= kTicksToSilence + usual / kTick) set_silent(relay, true);
    any_is_silent = any_is_silent || uplink.is_silent;
  }
  if (any_is_silent || context_.now() < awake_until_) timer_.set_after(kTick);
}

void Uplinks::ask(NodeId relay) {
  const wire::Route route{context_.self(), relay};
  // Any frame will do for an answer. No one session pays for these.
  const auto on_answer = [this, route](const TraceResult& result) {
    meter_.count_trace_reply(context_.self(), route, result);
  };
  meter_.count_envelope(context_.self(), exchange_.tracer.start(route, {{kTick / 1ms}}, on_answer));
}

bool Uplinks::is_out(NodeId relay) const {
  const auto found = uplinks_.find(relay);
  return context_.queues.connection(relay) == 0 || (found != uplinks_.end() && found->second.is_silent);
}

bool Uplinks::cut_off(const network::Session& session) const {
  const network::Network& network = context_.network();
  const bool sends = session.from == context_.self();
  const std::span<const LinkId> links = sends ? network.links_from(session.from) : network.links_to(session.to);
  planner::Conditions out;
  for (LinkId id : links) {
    const NodeId relay = sends ? network.link(id).to : network.link(id).from;
    if (!is_out(relay)) continue;
    out.closed_links.insert(id);
    out.closed_relays.insert(relay);
  }
  if (out.closed_links.size() <= session.z || links.size() - out.closed_links.size() > session.z) return false;
  Finding& finding = findings_[{session.from, session.to}];
  if (finding.out != out) finding = {out, find_shortfall(outlook_.whole(), session, out).exceeds_surplus};
  return finding.is_cut_off;
}

}  // namespace relaymesh::protocol
