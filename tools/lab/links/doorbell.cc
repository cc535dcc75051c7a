#include "lab/links/doorbell.h"

#include <sys/timerfd.h>
#include <unistd.h>

#include "lab/links/shaper.h"

namespace relaymesh::lab {
namespace {

/// So much in one call is seldom the end of a frame, so it may wait for the rest.
constexpr size_t kFullBytes = 64'700;
constexpr Duration kWaitForTheRest = 2ms;
/// A bell that is this overdue may never have been set: its ringer can be killed or paused at any point.
constexpr Duration kOverdue = 3ms;

/// A short link needs only one wake-up as it is.
bool has_bell(const Board& board, const network::Network& network, LinkId id) {
  const network::Link& link = network.link(id);
  const RealLink& real = board.link(id).real;
  return board.header().has_every_node && network.is_relay(link.from) &&
         from_ms(real.latency_ms) >= lead_of(board, network, link.to);
}

/// Returns what it was.
Instant bring_forward(std::atomic<Instant>& time, Instant to) {
  Instant before = time;
  while ((before == kUnrung || to < before) && !time.compare_exchange_weak(before, to)) continue;
  return before;
}

/// Any neighbour may be doing the same, so each looks again afterwards.
void set_timer(const Descriptor& timer, const NodeSlot& node) {
  for (std::optional<Instant> set; set != node.bell.load();) {
    const Duration time = set.emplace(node.bell).time_since_epoch();
    const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = time % 1s / 1ns}};
    timerfd_settime(timer.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
  }
}

}  // namespace

Doorbell::Doorbell(io::EventLoop& loop, const Board& board, const network::Network& network, NodeId self,
                   std::span<const Descriptor> timers)
    : loop_(loop),
      board_(board),
      self_(board.node(self)),
      timer_(dup(timers[index(self)].get())),
      watch_(
          loop, timer_.get(), [this](bool, bool) { on_bell(); }, io::Watch::Urgency::kEveryTurn) {
  for (const NodeId neighbour : network.neighbours(self)) {
    const auto out = network.link_between(self, neighbour);
    const auto in = network.link_between(neighbour, self);
    if (!out || !in) continue;
    if (has_bell(board, network, *in)) incoming_.push_back({neighbour, &board.link(*in)});
    if (!has_bell(board, network, *out)) continue;
    outgoing_.obtain(neighbour,
                     Outgoing{board.link(*out), board.node(neighbour), Descriptor(dup(timers[index(neighbour)].get())),
                              lead_of(board, network, neighbour)});
  }
  watch_.want(true, false);
}

bool Doorbell::listen(NodeId neighbour, size_t buffer_bytes, Read read) {
  const auto incoming = std::ranges::find(incoming_, neighbour, &Incoming::neighbour);
  // One that the lab did not start knows nothing of bells.
  if (incoming == incoming_.end() || board_.node(neighbour).stage == Stage::kStarting) return false;
  incoming->link->most_unread_bytes = buffer_bytes / 4;
  incoming->reads.push_back(std::move(read));
  return true;
}

void Doorbell::ring(NodeId neighbour, size_t bytes, Instant departure) {
  Outgoing* out = outgoing_.find(neighbour);
  if (out == nullptr || out->link.most_unread_bytes == 0) return;
  const Instant now = loop_.now();
  departure = std::max(departure, now);
  const Instant due = out->line.carry(departure, bytes + io::kIpv4UdpBytes, loop_.random()).value_or(now);
  const bool is_filling = (out->link.unread_bytes += bytes) > out->link.most_unread_bytes;
  const Instant when = is_filling ? now : tick_for(bytes < kFullBytes ? due : due + kWaitForTheRest, out->lead);
  if (bring_forward(out->link.bell, when) == kUnrung) out->link.first_unread_departure = departure;
  const Instant before = bring_forward(out->node.bell, when);
  if (before == kUnrung || when < before || before < now - kOverdue) set_timer(out->timer, out->node);
}

void Doorbell::on_bell() {
  self_.bell = kUnrung;
  const Instant now = loop_.now();
  for (Incoming& incoming : incoming_) {
    const Instant when = incoming.link->bell;
    if (when == kUnrung) continue;
    // An acknowledgement is taken at once, so it need not have a wake-up of its own.
    if (when > now && incoming.link->unread_bytes > kLargestChatterBytes) {
      bring_forward(self_.bell, when);
      continue;
    }
    incoming.link->unread_bytes = 0;
    incoming.link->bell = kUnrung;
    std::erase_if(incoming.reads, [](const Read& read) { return !read(); });
  }
  set_timer(timer_, self_);
}

}  // namespace relaymesh::lab
