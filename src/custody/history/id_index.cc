#include "custody/history/id_index.h"

#include <numeric>

#include "base/codec.h"
#include "crypto/hash.h"

namespace relaymesh::custody {
namespace {

constexpr uint64_t low_bits(uint64_t value, int bits) { return value & ((uint64_t{1} << bits) - 1); }

}  // namespace

uint64_t IdIndex::key_of(std::string_view id) {
  return low_bits(Reader(crypto::sha256(as_bytes(id))).fixed<uint64_t>(), kKeyBits);
}

template <typename Visit>
void IdIndex::Run::for_each(Visit visit) const {
  for (uint64_t bucket = 0; bucket + 1 < starts.size(); ++bucket) {
    for (uint32_t i = starts[bucket]; i < starts[bucket + 1]; ++i) {
      visit(bucket << rest_bits() | slots[i] >> page_bits, first_page + low_bits(slots[i], page_bits));
    }
  }
}

template <typename ForEach>
IdIndex::Run IdIndex::build(uint64_t first_page, uint64_t pages, ForEach for_each) {
  Run run{.first_page = first_page, .pages = pages, .page_bits = static_cast<int>(std::bit_width(pages - 1))};
  const int rest_bits = run.rest_bits();
  run.starts.resize((size_t{1} << (kKeyBits - rest_bits)) + 1);
  for_each([&](uint64_t key, uint64_t) { ++run.starts[key >> rest_bits]; });
  std::partial_sum(run.starts.begin(), run.starts.end(), run.starts.begin());
  run.slots.resize(run.starts.back());
  // Each bucket is filled from its end, which leaves its start.
  for_each([&](uint64_t key, uint64_t page) {
    run.slots[--run.starts[key >> rest_bits]] = low_bits(key, rest_bits) << run.page_bits | (page - first_page);
  });
  return run;
}

void IdIndex::add(uint64_t first_page, uint64_t pages, std::span<const Item> items) {
  if (pages == 0) return;
  runs_.push_back(build(first_page, pages, [&](auto visit) {
    for (const Item& item : items) visit(item.key, first_page + item.page);
  }));
  while (runs_.size() >= 2) {
    const Run& older = runs_.end()[-2];
    const Run& newer = runs_.back();
    // They overlap if the history was cut back.
    const uint64_t first = std::min(older.first_page, newer.first_page);
    const uint64_t span = std::max(older.first_page + older.pages, newer.first_page + newer.pages) - first;
    if (older.pages >= 2 * newer.pages || span > kMostPagesInRun) return;
    Run merged = build(first, span, [&](auto visit) {
      older.for_each(visit);
      newer.for_each(visit);
    });
    runs_.pop_back();
    runs_.back() = std::move(merged);
  }
}

void IdIndex::drop_before(uint64_t page) {
  while (!runs_.empty() && runs_.front().first_page + runs_.front().pages <= page) runs_.pop_front();
}

std::vector<uint64_t> IdIndex::pages_with(uint64_t key) const {
  // Each run costs two cache misses, which overlap only if they are asked for together.
  for (const Run& run : runs_) __builtin_prefetch(&run.starts[key >> run.rest_bits()]);
  for (const Run& run : runs_) {
    __builtin_prefetch(run.slots.data() + run.starts[key >> run.rest_bits()]);
    __builtin_prefetch(run.slots.data() + run.starts[(key >> run.rest_bits()) + 1]);
  }
  std::vector<uint64_t> pages;
  for (const Run& run : runs_) {
    const uint64_t bucket = key >> run.rest_bits();
    const uint32_t rest = low_bits(key, run.rest_bits()) << run.page_bits;
    const uint32_t pages_end = uint32_t{1} << run.page_bits;
    for (const uint32_t slot : std::span(run.slots).first(run.starts[bucket + 1]).subspan(run.starts[bucket])) {
      if (const uint32_t page = slot ^ rest; page < pages_end) pages.push_back(run.first_page + page);
    }
  }
  std::ranges::sort(pages, std::greater());
  pages.erase(std::unique(pages.begin(), pages.end()), pages.end());
  return pages;
}

}  // namespace relaymesh::custody
