#include "protocol/sending/window.h"

namespace relaymesh::protocol {
namespace {

/// An overdraft leaves in generations of what the reserved rate carries in this time.
constexpr Duration kOverdraftSlot = 200ms;
constexpr size_t kLeastOverdraftBytes = 4 << 10;
/// Timers run late, and this much of that is made up.
constexpr Duration kCatchUp = 10ms;
/// While the slowest route sets the pace the others seem prompt, so only an overdraft can test them again. The slowest
/// has this long to work off the last one.
constexpr Duration kLateFor = 800ms;

uint64_t slot_bytes(double floor_mbps) { return std::max(bytes_in(kOverdraftSlot, floor_mbps), kLeastOverdraftBytes); }

}  // namespace

uint64_t Window::unlanded_bytes(Instant sent_before) const {
  const auto own = terms_.plan ? ledgers_.find(*terms_.plan) : ledgers_.end();
  const uint64_t cleared = own == ledgers_.end() ? 0 : own->second.cleared;
  uint64_t bytes = 0;
  for (const auto& [plan, ledger] : ledgers_) {
    if (ledger.has_failed || (terms_.is_apart && plan != terms_.plan && sent_before != Instant::max())) continue;
    for (auto entry = ledger.unlanded.begin(); entry != ledger.unlanded.end() && entry->sent < sent_before; ++entry)
      bytes += entry->serial < cleared ? 0 : entry->weight;
  }
  return bytes;
}

void Window::settle_loan() {
  const uint64_t borrowing = std::min(bytes(), shut_at_bytes_.value_or(UINT64_MAX));
  loan_.hold(borrowing - std::min(borrowing, allowance_bytes_));
}

void Window::set_undecoded(uint64_t bytes) {
  undecoded_bytes_ = bytes;
  settle_loan();
}

Window::Opening Window::opening(const Terms& terms) {
  terms_ = terms;
  const uint64_t size = std::clamp(terms.useful_bytes, kLeastAllowanceBytes, allowance_bytes_ + loan_.most_bytes());
  const uint64_t used = bytes();
  const bool is_overdue = unlanded_bytes(terms.due) >= KNOB(OVERDUE, 64) * 1024 || (KNOB(LATE, 0) && is_late);
  if (used < size && (!is_overdue || used < bytes_in(from_ms(KNOB(FLOORWIN, 500)), terms.floor_mbps))) {
    shut_at_bytes_.reset();
    return {std::max(size - used, size / 4)};
  }
  shut_at_bytes_ = std::min(used, shut_at_bytes_.value_or(used));
  return {slot_bytes(terms.floor_mbps), std::max(next_overdraft_, late_until_)};
}

void Window::on_sent(wire::PlanId plan, const wire::GenerationHeader& generation, Instant now) {
  const size_t bytes = generation.geometry.source_bytes();
  terms_.plan = plan;
  Ledger& ledger = ledgers_[plan];
  ledger.unlanded.push_back({++serials_, generation.number, weight_of(bytes), now});
  ledger.bytes += weight_of(bytes);
  const double slots = static_cast<double>(bytes) / static_cast<double>(slot_bytes(terms_.floor_mbps));
  next_overdraft_ = std::clamp(next_overdraft_, now - kCatchUp, now) +
                    from_seconds(std::min(slots, 1.0) * to_seconds(kOverdraftSlot));
  settle_loan();
}

void Window::on_landed(wire::Landed landed) {
  const auto found = ledgers_.find(landed.plan);
  if (found == ledgers_.end()) return;
  Ledger& ledger = found->second;
  for (; !ledger.unlanded.empty() && ledger.unlanded.front().generation <= landed.generation;
       ledger.unlanded.pop_front()) {
    ledger.bytes -= ledger.unlanded.front().weight;
    ledger.cleared = ledger.unlanded.front().serial;
  }
  cleared_ = std::max(cleared_, ledger.cleared);
  settle_loan();
}

void Window::on_late(Instant now) { late_until_ = now + kLateFor; }

void Window::write_off(const PlanFilter& has_failed) {
  for (auto& [plan, ledger] : ledgers_) {
    ledger.has_failed = has_failed(plan);
    if (ledger.unlanded.empty() || !ledger.has_failed) continue;
    while (ledger.unlanded.back().sent - ledger.unlanded.front().sent > 10s) on_landed({plan, ledger.unlanded.front().generation});
    if (KNOB(KEEP, 1)) continue;
    on_landed({plan, UINT64_MAX});
  }
}

void Window::forget(const PlanFilter& is_gone) {
  std::erase_if(ledgers_, [&](const auto& entry) {
    const std::deque<Entry>& unlanded = entry.second.unlanded;
    return (unlanded.empty() || unlanded.back().serial < cleared_) && is_gone(entry.first);
  });
}

bool Window::is_overdrawn() const {
  const uint64_t most_bytes = kOverdraftTime / kOverdraftSlot * weight_of(slot_bytes(terms_.floor_mbps));
  return shut_at_bytes_ && bytes() >= *shut_at_bytes_ + most_bytes;
}

}  // namespace relaymesh::protocol
