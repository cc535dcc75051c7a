#include "custody/inbox/remnants.h"

namespace relaymesh::custody {
namespace {

/// Archived entries have to be read, which must not hold up the loop.
constexpr uint64_t kMostMovedAtOnce = 1024;

}  // namespace

std::vector<const Book*> Remnants::all() const {
  std::vector<const Book*> remnants;
  while (const Book* next = books_->find({Side::kInbox, inbox_->key().with, remnants.size() + 1}))
    remnants.push_back(next);
  return remnants;
}

Book& Remnants::continuing(const Checkpoint& start) const {
  const std::vector<const Book*> earlier = all();
  const bool goes_on = !earlier.empty() && earlier.back()->chain().end().head() == start.head();
  Book& remnant = books_->book({Side::kInbox, inbox_->key().with, earlier.size() + (goes_on ? 0 : 1)});
  if (!goes_on) remnant.rebase(start);
  return remnant;
}

Read<void> Remnants::take_oldest() const {
  const uint64_t after = inbox_->expired();
  const uint64_t through = std::min(inbox_->collected(), after + kMostMovedAtOnce);
  RM_ASSIGN(const Checkpoint start, inbox_->chain().checkpoint(after));
  RM_ASSIGN(std::vector<Entry> entries, inbox_->chain().entries(after, through));
  Book& remnant = continuing(start);
  for (Entry& entry : entries) remnant.append(std::move(entry.label), std::move(entry.payload));
  for (const auto& [seq, at] : collections_within(inbox_->collections(), after, through)) remnant.collect(seq, at);
  inbox_->expire(through);
  return {};
}

}  // namespace relaymesh::custody
