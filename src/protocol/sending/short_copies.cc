#include "protocol/sending/short_copies.h"

#include <utility>

#include "planner/certifier.h"
#include "planner/stripes.h"

namespace relaymesh::protocol {
namespace {

/// Routes are chosen for generations of the first size. Above the second, the frames saved are never worth it.
constexpr double kTypicalBytes = 10'000;
constexpr size_t kMostBytes = 48'000;
/// Routes that went round a failure are made afresh after this.
constexpr Duration kKeptFor = 10s;
constexpr double kAllowance = 0.01;
/// A session can save up the price of this many GB on one link.
constexpr double kMostSavedGb = 0.004;
/// Copies leave the reserved links. Charged this share of the stripes' price, they stay within the capacity left free.
constexpr double kLeastPremium = kAllowance / planner::kHeadroom;

}  // namespace

Candidate* ShortCopies::instead_of(const Candidate& stripes, size_t generation_bytes, double doubt_cost) {
  const auto is_covered = [&] { return allowance_dollars_ > premium(stripes, generation_bytes); };
  if (generation_bytes > kMostBytes || stripes.plan.source_symbols == 1 || !is_covered()) return nullptr;
  if (!std::exchange(is_current_, true)) make(doubt_cost);
  return is_covered() ? candidate_.get() : nullptr;
}

double ShortCopies::premium(const Candidate& stripes, size_t generation_bytes) const {
  const double usual = stripes.tariff.dollars(generation_bytes);
  return std::max(kLeastPremium * usual, candidate_ ? candidate_->tariff.dollars(generation_bytes) - usual : 0);
}

void ShortCopies::note_sent(const Candidate& used, const Candidate& stripes, size_t generation_bytes) {
  if (&used == candidate_.get()) allowance_dollars_ -= premium(stripes, generation_bytes);
  // Traffic that is all small is furthest above its optimum already, and has nothing to spare.
  if (generation_bytes > kMostBytes) allowance_dollars_ += kAllowance * used.tariff.dollars(generation_bytes);
  allowance_dollars_ = std::min(allowance_dollars_, kMostSavedGb * link_price_per_gb_);
}

void ShortCopies::make(double doubt_cost) {
  const planner::PricedGraph& graph = outlook_.working(doubt_cost);
  auto plan = planner::short_stripes(graph, session_, room_(), {1, kTypicalBytes, link_price_per_gb_});
  if (!plan) return;
  if (!candidate_ || candidate_->plan != *plan) {
    RM_CHECK(planner::certify(outlook_.network(), session_, *plan).has_value());
    candidate_ = std::make_shared<Candidate>(outlook_.network(), std::move(*plan));
  }
  candidate_->exposure = outlook_.exposure(candidate_->plan).value_or(0);
}

void ShortCopies::review(Instant now) {
  const auto exposure = candidate_ ? outlook_.exposure(candidate_->plan) : std::nullopt;
  if (!exposure || *exposure > candidate_->exposure || now >= kept_until_) {
    is_current_ = false;
    kept_until_ = now + kKeptFor;
  }
  if (exposure) {
    candidate_->exposure = *exposure;
  } else {
    candidate_.reset();
  }
}

}  // namespace relaymesh::protocol
