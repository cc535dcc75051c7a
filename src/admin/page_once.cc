#include "admin/page_once.h"

namespace relaymesh::admin {
namespace {

node::LedgerPage counts_of(const node::LedgerPage& page) {
  return {.lines = page.lines, .payload_bytes = page.payload_bytes, .saved_bytes = page.saved_bytes};
}

bool is_dated_again(const node::LedgerPage& page) {
  return page.place.sequence != 0 && node::day_of(page.place.counted_from) != page.day;
}

void take_off(uint64_t& count, uint64_t counted) { count -= std::min(count, counted); }

void take_off(node::ByteCounts& counts, const node::ByteCounts& counted) {
  take_off(counts.bytes, counted.bytes);
  take_off(counts.rejected_bytes, counted.rejected_bytes);
  take_off(counts.ip_bytes, counted.ip_bytes);
}

template <typename Counts>
void take_off_each(Counts& all, const Counts& counted) {
  for (auto& [key, counts] : all) {
    if (const auto found = counted.find(key); found != counted.end()) take_off(counts, found->second);
  }
}

}  // namespace

Result<bool> PageOnce::trim(node::LedgerPage& page) {
  if (!is_dated_again(page)) return false;
  if (!earlier_copies_) RM_TRY(find_earlier_copies());
  if (auto earlier = earlier_copies_->extract(page.id)) {
    earlier_days_.insert(earlier.mapped().day);
    RM_TRY(count(earlier.mapped()));
  }
  return count(page);
}

Status PageOnce::find_earlier_copies() {
  earlier_copies_.emplace();
  for (node::Day day = first_day_ - node::kOldestPage; day < first_day_; day += std::chrono::days(1)) {
    RM_ASSIGN(const std::vector<CheckedPage> pages, fetch_(day));
    for (const CheckedPage& checked : pages) {
      if (!is_dated_again(checked.page)) continue;
      node::LedgerPage& fullest = earlier_copies_->try_emplace(checked.page.id, checked.page).first->second;
      if (counts_of(checked.page).is_later_than(counts_of(fullest))) fullest = checked.page;
    }
  }
  return {};
}

Result<bool> PageOnce::count(node::LedgerPage& page) {
  const node::Day began = node::day_of(page.place.counted_from);
  const auto [day, is_new_day] = counted_.try_emplace(began);
  if (is_new_day) {
    RM_ASSIGN(const std::vector<CheckedPage> firsts, fetch_(began));
    for (const CheckedPage& first : firsts) day->second[first.page.id] = counts_of(first.page);
  }
  node::LedgerPage whole = counts_of(page);
  const auto [entry, is_first] = day->second.try_emplace(page.id, whole);
  if (is_first) return false;
  node::LedgerPage& counted = entry->second;
  take_off_each(page.lines, counted.lines);
  take_off_each(page.payload_bytes, counted.payload_bytes);
  take_off_each(page.saved_bytes, counted.saved_bytes);
  page.inherited.clear();
  if (whole.is_later_than(counted)) counted = std::move(whole);
  return true;
}

}  // namespace relaymesh::admin
