#include "admin/payload_once.h"

namespace relaymesh::admin {
namespace {

constexpr std::chrono::days kLookBack{100};

}  // namespace

Status PayloadOnce::trim(std::vector<CheckedPage>& pages) {
  for (const CheckedPage& checked : pages) {
    for (const auto& [epoch, tally] : checked.page.tallies) note(epoch, tally);
  }
  for (CheckedPage& checked : pages) {
    for (const auto& [peer, tally] : checked.page.inherited) {
      RM_TRY(look_back_for(tally.epoch));
      const uint64_t counted = std::min(counted_[tally.epoch], tally.to);
      const auto payload = checked.page.payload_bytes.find(peer);
      if (counted > tally.from && payload != checked.page.payload_bytes.end())
        payload->second -= std::min(payload->second, counted - tally.from);
      note(tally.epoch, tally.to);
    }
  }
  return {};
}

Status PayloadOnce::look_back_for(uint64_t epoch) {
  while (!counted_.contains(epoch) && earliest_ > first_ - kLookBack) {
    RM_ASSIGN(const std::vector<CheckedPage> pages, fetch_(earliest_ -= std::chrono::days(1)));
    for (const CheckedPage& checked : pages) {
      for (const auto& [other, tally] : checked.page.tallies) note(other, tally);
      for (const auto& [peer, tally] : checked.page.inherited) note(tally.epoch, tally.to);
    }
  }
  return {};
}

}  // namespace relaymesh::admin
