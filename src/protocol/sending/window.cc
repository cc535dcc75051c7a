#include "protocol/sending/window.h"

namespace relaymesh::protocol {
namespace {

/// An overdraft leaves in generations of what the reserved rate carries in this time.
constexpr Duration kOverdraftSlot = 200ms;
constexpr size_t kLeastOverdraftBytes = 4 << 10;
/// Timers run late, and this much of that is made up.
constexpr Duration kWindowCatchUp = 10ms;
/// While the slowest route sets the pace the others seem prompt, so only an overdraft can test them again. The slowest
/// has this long to work off the last one.
constexpr Duration kLateFor = 800ms;

uint64_t slot_bytes(double floor_mbps) { return std::max(bytes_in(kOverdraftSlot, floor_mbps), kLeastOverdraftBytes); }

}  // namespace

uint64_t Window::own_cleared() const {
  const auto own = terms_.plan ? ledgers_.find(*terms_.plan) : ledgers_.end();
  return own == ledgers_.end() ? 0 : own->second.cleared;
}

bool Window::is_overdue() const {
  if (!lands_slowly_) return false;
  const uint64_t cleared = own_cleared();
  uint64_t bytes = 0;
  for (const auto& [plan, ledger] : ledgers_) {
    if (terms_.is_apart && plan != terms_.plan) continue;
    for (const Entry& entry : ledger.unlanded) {
      if (entry.soonest_landing >= due_ || bytes >= kMostUntoldBytes) break;
      bytes += entry.serial < cleared ? 0 : entry.weight;
    }
  }
  return bytes >= kMostUntoldBytes;
}

uint64_t Window::bytes() const {
  const uint64_t cleared = own_cleared();
  uint64_t bytes = 0;
  for (const auto& [plan, ledger] : ledgers_) {
    bytes += ledger.bytes;
    for (auto entry = ledger.unlanded.begin(); entry != ledger.unlanded.end() && entry->serial < cleared; ++entry)
      bytes -= entry->weight;
  }
  return std::max(bytes, undecoded_bytes_);
}

void Window::settle_loan() {
  const auto borrowing = static_cast<uint64_t>(
      static_cast<double>(std::min(bytes(), shut_at_bytes_.value_or(UINT64_MAX))) / terms_.stretch);
  loan_.hold(borrowing - std::min(borrowing, allowance_bytes_));
}

void Window::set_undecoded(uint64_t bytes) {
  undecoded_bytes_ = bytes;
  settle_loan();
}

Window::Opening Window::opening(const Terms& terms) {
  terms_ = terms;
  const auto most = static_cast<uint64_t>(terms.stretch * static_cast<double>(allowance_bytes_ + loan_.most_bytes()));
  const uint64_t size = std::clamp(terms.useful_bytes, kLeastAllowanceBytes, most);
  const uint64_t used = bytes();
  if (used < size && !is_overdue()) {
    shut_at_bytes_.reset();
    return {std::max(size - used, size / 4)};
  }
  shut_at_bytes_ = std::min(used, shut_at_bytes_.value_or(used));
  return {slot_bytes(terms.floor_mbps), is_overdrawn() ? std::max(next_overdraft_, late_until_) : next_overdraft_};
}

void Window::on_sent(wire::PlanId plan, const wire::GenerationHeader& generation, Instant now, Duration delay) {
  const size_t bytes = generation.geometry.source_bytes();
  terms_.plan = plan;
  Ledger& ledger = ledgers_[plan];
  ledger.bytes += weight_of(bytes);
  ledger.unlanded.push_back({++serials_, generation.number, weight_of(bytes), now + delay});
  const double slots = static_cast<double>(bytes) / static_cast<double>(slot_bytes(terms_.floor_mbps));
  next_overdraft_ = std::clamp(next_overdraft_, now - kWindowCatchUp, now) +
                    from_seconds(std::min(slots, 1.0) * to_seconds(kOverdraftSlot));
  settle_loan();
}

void Window::on_ack(std::span<const wire::Landed> landings, Instant due) {
  due_ = due;
  // The last to move comes first.
  for (auto landed = landings.rbegin(); landed != landings.rend(); ++landed) {
    const auto found = ledgers_.find(landed->plan);
    if (found == ledgers_.end()) continue;
    Ledger& ledger = found->second;
    const auto entry = std::ranges::lower_bound(ledger.unlanded, landed->generation, {}, &Entry::generation);
    if (entry != ledger.unlanded.end() && entry->generation == landed->generation)
      lands_slowly_ = entry->soonest_landing < due + kAllowanceTime / 2;
    release(ledger, landed->generation);
  }
}

void Window::release(Ledger& ledger, uint64_t generation) {
  for (; !ledger.unlanded.empty() && ledger.unlanded.front().generation <= generation; ledger.unlanded.pop_front()) {
    ledger.bytes -= ledger.unlanded.front().weight;
    ledger.cleared = ledger.unlanded.front().serial;
  }
  cleared_ = std::max(cleared_, ledger.cleared);
  settle_loan();
}

void Window::on_late(Duration late_by, Instant now) {
  // Links that are wholly reserved make some a little late, which must cost little.
  late_until_ = std::max(late_until_, now + std::min(4 * late_by, kLateFor));
}

void Window::write_off(const PlanFilter& has_failed) {
  for (auto& [plan, ledger] : ledgers_) {
    if (ledger.unlanded.empty() || !has_failed(plan)) continue;
    release(ledger, UINT64_MAX);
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
