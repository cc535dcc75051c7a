#include "link/core/outage.h"

#include <utility>

namespace relaymesh::io {
namespace {

/// One begins when so many datagrams are lost, beyond so many bytes for each that arrives.
constexpr double kLostDatagrams = 8;
constexpr double kLostForEachByte = 8;
constexpr Duration kFirstProbeGap = 4ms;
/// Probes then cost what time alone earns a link in repairs.
constexpr Duration kLongestProbeGap = 32ms;
constexpr int kProbesInARoundTrip = 4;
/// A queue or a policer lets a datagram through in this time.
constexpr Duration kLongestFullness = 50ms;

}  // namespace

bool Outage::has_begun(const PathMeter::Sample& sample, bool is_queued, size_t datagram_bytes) {
  if (sample.sent_bytes <= sent_bytes_) return false;
  const auto sent = static_cast<double>(sample.sent_bytes - std::exchange(sent_bytes_, sample.sent_bytes));
  const auto before = static_cast<double>(std::exchange(received_bytes_, sample.received_bytes));
  const double received = static_cast<double>(sample.received_bytes) - before;
  if (received >= static_cast<double>(datagram_bytes) || received >= sent) passed_ = sample.sent;
  closed_for_ = std::max(lasts() ? closed_for_ : 0s, sample.loaded - passed_);
  if (lasts() || sample.sent < changed_) return false;
  excess_loss_bytes_ = std::max(excess_loss_bytes_ + (sent - received) - kLostForEachByte * received, 0.0);
  if (is_queued && closed_for_ <= kLongestFullness) return false;
  return excess_loss_bytes_ > kLostDatagrams * static_cast<double>(datagram_bytes);
}

void Outage::begin(Lessons before, Instant now) {
  before_ = std::move(before);
  changed_ = probe_at_ = now;
  excess_loss_bytes_ = 0;
}

void Outage::on_probe(Duration answers_take, Instant now) {
  probe_at_ =
      now + std::max(std::clamp(now - changed_, kFirstProbeGap, kLongestProbeGap), answers_take / kProbesInARoundTrip);
}

std::optional<Outage::Lessons> Outage::end(Instant now) {
  changed_ = now;
  std::optional<Lessons> before = std::exchange(before_, std::nullopt);
  return closed_for_ > kLongestFullness ? before : std::nullopt;
}

}  // namespace relaymesh::io
