#include "custody/room/clearance.h"

#include "custody/room/room.h"

namespace relaymesh::custody {

std::optional<OldestCopies::Found> oldest_copy(Commons& commons, Side side) {
  if (commons.stores.empty() || commons.stores.front()->books->totals(side).retained_bytes == 0) return std::nullopt;
  return commons.oldest.at(static_cast<size_t>(side)).find(commons.stores, commons.stores.front()->runtime.now());
}

/// Retained bytes that count as gone. It goes from loop to loop, by the age of their copies, until they are.
class Clearance::Debt {
 public:
  Debt(const Commons& creditor, Side side) : budgets_(creditor.budgets), side_(side) {}
  Debt(const Debt&) = delete;
  Debt& operator=(const Debt&) = delete;
  ~Debt() { change_to(0); }

  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  void change_to(uint64_t bytes) {
    budgets_->owed_bytes.at(static_cast<size_t>(side_)) += bytes - std::exchange(bytes_, bytes);
  }

  static void pass_on(const std::shared_ptr<Debt>& debt, const Commons& from) {
    if (debt->bytes_ == 0) return;
    from.post_to_oldest(debt->side_, debt->without_copies_, [debt](Commons& commons) {
      debt->pay(commons);
      publish_findings(commons);
      pass_on(debt, commons);
    });
  }

 private:
  void pay(Commons& commons) {
    const std::lock_guard lock(budgets_->admission);
    for (bool is_first = true; bytes_ > 0; is_first = false) {
      const auto oldest = oldest_copy(commons, side_);
      if (!oldest) return void(without_copies_.insert(&commons));
      if (!is_first && oldest->since > commons.elsewhere().oldest_copy.at(static_cast<size_t>(side_))) return;
      const SharedBytes& shared = oldest->store->books->shared_bytes();
      const uint64_t before = oldest->book->retained_bytes().used();
      const uint64_t excess = shared.excess().retained_bytes;
      oldest->book->expire_oldest();
      // Bytes that another outbox still has are not gone.
      const uint64_t still_held = less(excess, shared.excess().retained_bytes);
      change_to(less(bytes_, less(before - oldest->book->retained_bytes().used(), still_held)));
    }
  }

  std::shared_ptr<Budgets> budgets_;
  Side side_;
  uint64_t bytes_ = 0;
  std::set<const Commons*> without_copies_;
};

Clearance::~Clearance() {
  for (const std::shared_ptr<Debt>& debt : debts_) {
    if (debt) Debt::pass_on(debt, *context_.commons);
  }
}

uint64_t Clearance::unowed(Side side) const {
  return less(context_.books->totals(side).retained_bytes, context_.budgets().owed_bytes.at(static_cast<size_t>(side)));
}

bool Clearance::drop_oldest(std::optional<Side> only) {
  Commons& commons = *context_.commons;
  std::optional<OldestCopies::Found> own;
  std::optional<std::pair<Instant, Side>> others;
  for (const Side side : {Side::kOutbox, Side::kInbox}) {
    if (side != only.value_or(side)) continue;
    if (const auto found = oldest_copy(commons, side); found && (!own || found->since < own->since)) own = found;
    // Another loop may have copies that it has yet to tell of.
    const std::pair next(commons.elsewhere().oldest_copy.at(static_cast<size_t>(side)), side);
    if (commons.has_other_loops && unowed(side) > 0) others = std::min(others.value_or(next), next);
  }
  if (others && (!own || others->first < own->since)) {
    std::shared_ptr<Debt>& debt = debts_.at(static_cast<size_t>(others->second));
    if (!debt) debt = std::make_shared<Debt>(commons, others->second);
    debt->change_to(debt->bytes() + std::min(std::max(debt->bytes(), first_debt_), unowed(others->second)));
    return true;
  }
  if (own) own->book->expire_oldest();
  return own.has_value();
}

}  // namespace relaymesh::custody
