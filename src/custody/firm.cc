#include "custody/firm.h"

namespace relaymesh::custody {
namespace {

using Keys = std::vector<crypto::PublicKey>;

/// The oldest stay, so that no run of maps can push out the firm's own.
Keys joined(Keys known, const Keys& listed) {
  for (const crypto::PublicKey& key : listed) {
    if (std::ranges::count(known, key) > 0) continue;
    if (known.size() == Firm::kMaxKeys) known.erase(known.begin() + Firm::kMaxKeys / 2);
    known.push_back(key);
  }
  return known;
}

}  // namespace

std::optional<Firm> Firm::follow(const network::Enrolment& enrolment) const {
  using enum network::KeyStanding;
  const bool map_knows_it = keys.empty() || std::ranges::any_of(keys, [&](const crypto::PublicKey& key) {
                              return enrolment.standing(key) != kUnknown;
                            });
  if (enrolment.keys.empty()) {
    // This gateway may have missed a last change of keys.
    const bool learns = !has_left && map_knows_it && !enrolment.parting_keys.empty();
    return Firm{learns ? joined(keys, enrolment.parting_keys) : keys, has_left || enrolment.has_left(), era,
                members_keys};
  }
  // A bank that stays may replace its key in one step, as after a theft. One that returns needs a key that it had,
  // which `map sign` sees to since format 2, and this gateway may not have seen the map that it returned in.
  const bool returns_with_its_key =
      std::ranges::any_of(keys, [&](const crypto::PublicKey& key) { return enrolment.standing(key) == kAccepted; });
  if (!map_knows_it || (enrolment.is_format_1 && has_left && !keys.empty() && !returns_with_its_key))
    return std::nullopt;
  return Firm{joined(keys, enrolment.keys), false, era, members_keys};
}

std::optional<Firm> Firm::follow(const std::optional<Era>& shown, const std::optional<crypto::PublicKey>& key) const {
  if (shown ? shown->number < era : key && std::ranges::count(members_keys, *key) > 0) return std::nullopt;
  Firm next = *this;
  if (!shown || !shown->fences) return next;
  if (shown->number > era) next.learn_fence({.era = shown->number, .members_keys = keys});
  if (key) next.members_keys = joined(next.members_keys, {*key});
  return next;
}

void Firm::learn_fence(const Firm& other) {
  era = std::max(era, other.era);
  members_keys = joined(members_keys, other.members_keys);
}

}  // namespace relaymesh::custody
