#include "link/porter.h"

#include "base/codec.h"

namespace relaymesh::io {
namespace {

constexpr size_t kAnswerBuckets = 8;
constexpr double kAnswersPerSecond = 20;
/// More than a dialler sends in one attempt.
constexpr int kAnswersForANonce = 24;
constexpr size_t kMostNonces = 1024;
constexpr Duration kCookiePeriod = 10s;

}  // namespace

Porter::Porter(Random& random) : answers_(kAnswerBuckets, {kAnswersPerSecond, 2 * kAnswersPerSecond}) {
  void_cookies(random);
}

bool Porter::may_answer(uint64_t nonce, const SocketAddress& caller, Instant now) {
  const auto known = std::ranges::find(answered_, nonce, &Answered::nonce);
  if (known != answered_.end() && known->times == kAnswersForANonce) return false;
  if (!answers_[crypto::short_mac(key_, caller.host())[0] % answers_.size()].take(now)) return false;
  ++(known != answered_.end() ? *known : answered_.emplace_back(Answered{nonce})).times;
  if (answered_.size() > kMostNonces) answered_.erase(answered_.begin());
  return true;
}

crypto::ShortMac Porter::cookie_for(uint64_t nonce, const SocketAddress& caller, Instant now) const {
  const auto period = static_cast<uint64_t>(now.time_since_epoch() / kCookiePeriod);
  return crypto::short_mac(key_, Writer().fixed(period).fixed(nonce).fixed(caller.port()).raw(caller.host()).view());
}

bool Porter::accepts(const crypto::ShortMac& cookie, uint64_t nonce, const SocketAddress& caller, Instant now) const {
  return crypto::equal_secrets(cookie, cookie_for(nonce, caller, now)) ||
         crypto::equal_secrets(cookie, cookie_for(nonce, caller, now - kCookiePeriod));
}

}  // namespace relaymesh::io
