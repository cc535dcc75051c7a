#include "custody/outbox/loans.h"

#include <utility>

namespace relaymesh::custody {

void Loans::offer(Offer offer) {
  const std::lock_guard lock(mutex_);
  auto key = std::tuple(offer.to.channel, offer.label.id, offer.label.sha256);
  offers_.insert_or_assign(std::move(key), std::move(offer));
  if (offers_.size() <= 2 * size_after_pruning_) return;
  std::erase_if(offers_, [](const auto& item) { return item.second.payload.expired(); });
  size_after_pruning_ = offers_.size();
}

std::optional<Entry> Loans::borrow_or_offer(Offer offer) {
  const std::lock_guard lock(mutex_);
  const auto found = offers_.find({offer.to.channel, offer.label.id, offer.label.sha256});
  if (found != offers_.end() && found->second.payload.lock() == offer.payload.lock()) return std::nullopt;
  std::optional<Entry> lent = borrow(offer.to.channel, offer.label.id, offer.label.sha256);
  if (!lent) this->offer(std::move(offer));
  return lent;
}

std::optional<Entry> Loans::borrow(const std::string& channel, const std::string& id, const crypto::Digest& sha256) {
  const std::lock_guard lock(mutex_);
  const auto found = offers_.find({channel, id, sha256});
  store::PayloadPtr payload = found != offers_.end() ? found->second.payload.lock() : nullptr;
  if (!payload) return std::nullopt;
  borrowed_[found->second.lender].push_back(found->second);
  return Entry{.label = found->second.label, .payload = std::move(payload)};
}

std::vector<Loans::Offer> Loans::take_borrowed(size_t lender) {
  const std::lock_guard lock(mutex_);
  return std::exchange(borrowed_[lender], {});
}

}  // namespace relaymesh::custody
