#include "link/core/path_mtu.h"

namespace relaymesh::io {
namespace {

/// So many are not chance even at 15% loss.
constexpr int kTestsToFallBack = 4;
constexpr Duration kTrustAfterTest = 1s;
constexpr size_t kDatagramsInATest = 3;
constexpr std::array<size_t, 10> kUsualMtus = {508, 576, 1280, 1360, 1400, 1420, 1450, 1492, 1500, 9000};
/// What every IPv4 host must take.
constexpr size_t kSmallMtu = 576;
constexpr Duration kFirstSearchGap = 250ms;
constexpr Duration kLongestSearchGap = 60s;
constexpr Duration kFirstTrainGap = 10ms;
constexpr Duration kLongestTrainGap = 5s;
/// No lone probe is this much under the link's size, so a report of that size shows that a train has passed.
constexpr size_t kTrainShortfall = 3;

}  // namespace

PathMtu::PathMtu(size_t interface_mtu, size_t ip_udp_bytes) : ip_udp_bytes_(ip_udp_bytes) {
  set_interface_mtu(interface_mtu);
}

bool PathMtu::blames_segmenting() const { return !segments() && train_gap_ == kLongestTrainGap; }

void PathMtu::set_interface_mtu(size_t mtu) {
  const bool trusted = size_ == ceiling_;
  ceiling_ = std::min(std::max(mtu, kLeastDatagramBytes + ip_udp_bytes_) - ip_udp_bytes_, kMaxDatagramBytes);
  size_ = trusted ? ceiling_ : std::min(size_, ceiling_);
}

void PathMtu::on_lost_twice(size_t bytes, Instant now) {
  if (bytes > kLeastDatagramBytes && bytes <= size_ && now >= trusted_until_)
    doubted_size_ = std::max(doubted_size_, bytes);
}

void PathMtu::on_acknowledged(size_t largest, Duration timeout, Instant now) {
  size_ = std::clamp(largest, size_, ceiling_);
  if (!segments() && largest == size_ - kTrainShortfall) failed_size_ = SIZE_MAX;
  if (doubted_size_ == 0) return;
  if (largest < std::min(doubted_size_, size_)) {
    if (!tested_ || now < *tested_ + timeout) return;
    tested_.reset();
    if (++failed_tests_ < kTestsToFallBack) return;
    failed_size_ = doubted_size_;
    train_at_ = now;
    train_gap_ = kFirstTrainGap;
    const size_t small = kSmallMtu - ip_udp_bytes_;
    size_ = doubted_size_ > safe_bytes() ? safe_bytes() : doubted_size_ > small ? small : kLeastDatagramBytes;
    search_gap_ = kFirstSearchGap;
    search(now);
  }
  doubted_size_ = 0;
  failed_tests_ = 0;
  tested_.reset();
  trusted_until_ = now + kTrustAfterTest;
}

void PathMtu::search(Instant now) {
  probes_ = {ceiling_};
  for (const size_t mtu : kUsualMtus) probes_.push_back(mtu - ip_udp_bytes_);
  std::erase_if(probes_, [&](size_t size) { return size <= size_ || size > ceiling_; });
  search_at_ = now + search_gap_;
  search_gap_ = std::clamp(2 * search_gap_, kFirstSearchGap, kLongestSearchGap);
}

std::optional<PathMtu::Probe> PathMtu::take_probe(bool has_data, size_t most_bytes, Instant now) {
  if (doubted_size_ > 0 && !tested_) {
    tested_ = now;
    const size_t bytes = std::min(doubted_size_, size_);
    return Probe{bytes, segments() ? std::min(kDatagramsInATest, kMaxDatagramBytes / bytes) : 1};
  }
  if (has_data && !segments() && size_ <= most_bytes && now >= train_at_) {
    train_at_ = now + std::exchange(train_gap_, std::min(2 * train_gap_, kLongestTrainGap));
    return Probe{size_ - kTrainShortfall, std::min(kDatagramsInATest, kMaxDatagramBytes / size_)};
  }
  if (has_data && size_ < ceiling_ && now >= search_at_) search(now);
  std::erase_if(probes_, [&](size_t size) { return size > most_bytes; });
  if (probes_.empty()) return std::nullopt;
  const size_t size = probes_.back();
  probes_.pop_back();
  return Probe{std::min(size, ceiling_)};
}

}  // namespace relaymesh::io
