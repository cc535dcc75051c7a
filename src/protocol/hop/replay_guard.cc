#include "protocol/hop/replay_guard.h"

#include <algorithm>
#include <utility>

namespace relaymesh::protocol {
namespace {

/// For each origin.
constexpr size_t kMaxBoots = 1024;
/// A clock that steps twice a second takes over a plan's lifetime to make so many.
constexpr size_t kMaxForgottenBoots = 16'384;
constexpr size_t kMaxFloors = 32'768;
/// Of 64 messages each: a second or more of the busiest gateway's.
constexpr uint64_t kWindowWords = 256;
constexpr Duration kTidyGap = 2 * wire::kStampLifetime;

}  // namespace

ReplayGuard::Boot* ReplayGuard::hear(NodeId id, const wire::Moment& moment) {
  Origin& origin = origins_.obtain(id);
  auto boot = origin.boots.find(moment.boot);
  if (boot == origin.boots.end()) {
    if (moment.unix_s < origin.boots_from_s && runtime_.now() < origin.lapses) return nullptr;
    Boot heard{moment.unix_s, runtime_.now()};
    for (const ForgottenBoot& past : origin.forgotten) {
      if (past.number == moment.boot) heard.known_from_s = int64_t{past.latest_s} + 1;
    }
    if (moment.unix_s < heard.known_from_s) return nullptr;
    if (origin.boots.size() == kMaxBoots) forget_a_boot(origin);
    boot = origin.boots.emplace(moment.boot, std::move(heard)).first;
  }
  if (moment.unix_s < boot->second.known_from_s) return nullptr;
  if (moment.unix_s > boot->second.latest_s) {
    boot->second.latest_s = moment.unix_s;
    boot->second.advanced = runtime_.now();
  }
  return &boot->second;
}

void ReplayGuard::forget_a_boot(Origin& origin) {
  // By this node's clock, since a boot that still runs may have the earliest dates.
  const auto stalest = std::ranges::min_element(origin.boots, {}, [](auto& entry) { return entry.second.advanced; });
  if (origin.forgotten.size() == kMaxForgottenBoots) {
    const ForgottenBoot& first = origin.forgotten.front();
    if (runtime_.now() >= origin.lapses) origin.boots_from_s = 0;
    origin.boots_from_s = std::max(origin.boots_from_s, int64_t{first.latest_s} + 1);
    origin.lapses = first.forgotten + wire::kPlanLifetime;
    origin.forgotten.erase(origin.forgotten.begin());
  }
  origin.forgotten.push_back({stalest->first, static_cast<uint32_t>(stalest->second.latest_s), runtime_.now()});
  origin.floors -= stalest->second.floors.size();
  origin.boots.erase(stalest);
}

bool ReplayGuard::is_new(NodeId origin, const wire::Stamp& stamp) {
  Boot* boot = hear(origin, stamp.sent);
  if (boot == nullptr || stamp.sent.unix_s + wire::kStampLifetime.count() < boot->latest_s ||
      stamp.count < boot->least_count || stamp.count == UINT64_MAX) {
    return false;
  }
  const uint64_t word = stamp.count / 64;
  if (word >= kWindowWords) refuse_below(*boot, (word + 1 - kWindowWords) * 64);
  const size_t place = word - boot->least_count / 64;
  if (place >= boot->seen.size()) boot->seen.resize(place + 1);
  boot->counts_end = std::max(boot->counts_end, stamp.count + 1);
  if (!tidy_timer_.armed()) tidy_timer_.set_after(kTidyGap);

  uint64_t& bits = boot->seen[place];
  const uint64_t bit = 1ULL << (stamp.count % 64);
  if ((bits & bit) != 0) return false;
  bits |= bit;
  return true;
}

void ReplayGuard::refuse_below(Boot& boot, uint64_t count) {
  if (count <= boot.least_count) return;
  const uint64_t words = std::min<uint64_t>(count / 64 - boot.least_count / 64, boot.seen.size());
  boot.seen.erase(boot.seen.begin(), boot.seen.begin() + static_cast<ptrdiff_t>(words));
  boot.least_count = count;
}

size_t ReplayGuard::message_bytes() const {
  size_t words = 0;
  for (const NodeId id : origins_.nodes()) {
    for (const auto& [number, boot] : origins_.find(id)->boots) words += boot.seen.capacity();
  }
  return words * sizeof(uint64_t);
}

bool ReplayGuard::is_expected(NodeId id, const wire::Moment& moment) const {
  const Origin* origin = origins_.find(id);
  if (origin == nullptr) return false;
  const auto boot = origin->boots.find(moment.boot);
  return boot != origin->boots.end() && moment.unix_s <= boot->second.latest_s + wire::kStampLifetime.count() / 2;
}

ReplayGuard::Past ReplayGuard::past_of(NodeId origin, const Tenure& tenure) {
  const Boot* boot = hear(origin, tenure.issued);
  const int64_t issued_s = tenure.issued.unix_s;
  if (boot == nullptr || issued_s < boot->floors_from_s || issued_s + tenure.lifetime.count() < boot->latest_s)
    return {.has_expired = true};
  const auto found = boot->floors.find({issued_s, tenure.plan});
  return found == boot->floors.end() ? Past{} : Past{.floor = found->second.generation};
}

void ReplayGuard::retire(NodeId id, const Tenure& tenure, uint64_t floor) {
  Origin& origin = origins_.obtain(id);
  const auto boot = origin.boots.find(tenure.issued.boot);
  if (boot == origin.boots.end()) return;
  const int64_t issued_s = tenure.issued.unix_s;
  const Floor kept{floor, issued_s + tenure.lifetime.count()};
  if (boot->second.floors.insert_or_assign({issued_s, tenure.plan}, kept).second) ++origin.floors;
  tidy_timer_.set_within(kTidyGap);
  if (origin.floors < kMaxFloors) return;

  for (auto& [number, each] : origin.boots) drop_expired_floors(origin, each);
  while (origin.floors > kMaxFloors * 3 / 4) {
    Boot& fullest =
        std::ranges::max_element(origin.boots, {}, [](auto& entry) { return entry.second.floors.size(); })->second;
    drop_floors(origin, fullest, std::min(origin.floors - kMaxFloors * 3 / 4, fullest.floors.size()));
  }
}

void ReplayGuard::drop_expired_floors(Origin& origin, Boot& boot) {
  auto floors = boot.floors.extract_sequence();
  const auto has_expired = [&](const auto& entry) { return entry.second.expires_s < boot.latest_s; };
  const auto end = std::remove_if(floors.begin(), floors.end(), has_expired);
  origin.floors -= floors.end() - end;
  floors.erase(end, floors.end());
  floors.shrink_to_fit();
  boot.floors.adopt_sequence(boost::container::ordered_unique_range, std::move(floors));
}

void ReplayGuard::drop_floors(Origin& origin, Boot& boot, size_t oldest) {
  if (oldest == 0) return;
  boot.floors_from_s = std::max(boot.floors_from_s, boot.floors.nth(oldest - 1)->first.first + 1);
  boot.floors.erase(boot.floors.begin(), boot.floors.nth(oldest));
  origin.floors -= oldest;
}

void ReplayGuard::tidy() {
  for (const NodeId id : origins_.nodes()) {
    Origin& origin = *origins_.find(id);
    for (auto& [number, boot] : origin.boots) {
      // It has ended, or has left this node for longer than any plan lives.
      if (runtime_.now() - boot.advanced >= wire::kPlanLifetime) drop_floors(origin, boot, boot.floors.size());
      drop_expired_floors(origin, boot);
      refuse_below(boot, std::exchange(boot.settled_end, boot.counts_end));
      if (boot.least_count == boot.counts_end) boot.seen.clear();
      boot.seen.shrink_to_fit();
      if (!boot.seen.empty()) tidy_timer_.set_within(kTidyGap);
    }
    if (origin.floors > 0) tidy_timer_.set_within(kTidyGap);
  }
}

}  // namespace relaymesh::protocol
