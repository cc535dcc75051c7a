#include "protocol/hop/replay_guard.h"

#include <algorithm>

namespace relaymesh::protocol {
namespace {

constexpr size_t kMaxBoots = 16;
/// Of 64 messages each: a second or more of the busiest gateway's.
constexpr uint64_t kWindowWords = 256;

}  // namespace

bool ReplayGuard::is_new(NodeId origin, const wire::Stamp& stamp) {
  std::list<Boot>& boots = boots_.obtain(origin);
  auto boot = std::ranges::find(boots, stamp.boot, &Boot::id);
  if (boot == boots.end()) {
    if (boots.size() == kMaxBoots) boots.pop_back();
    boot = boots.insert(boots.end(), {stamp.boot, 0, std::vector<uint64_t>(kWindowWords)});
  }
  const uint64_t word = stamp.count / 64;
  if (word + kWindowWords <= boot->newest_word) return false;
  for (uint64_t fresh = word; fresh > boot->newest_word && fresh + kWindowWords > word; --fresh) {
    boot->seen[fresh % kWindowWords] = 0;
  }
  boot->newest_word = std::max(boot->newest_word, word);

  uint64_t& bits = boot->seen[word % kWindowWords];
  const uint64_t bit = 1ULL << (stamp.count % 64);
  if ((bits & bit) != 0) return false;
  bits |= bit;
  boots.splice(boots.begin(), boots, boot);
  return true;
}

}  // namespace relaymesh::protocol
