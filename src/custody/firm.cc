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
                must_show_era};
  }
  // A bank that stays may replace its key in one step, as after a theft. One that returns needs a key that it had,
  // which `map sign` sees to since format 2, and this gateway may not have seen the map that it returned in.
  const bool returns_with_its_key =
      std::ranges::any_of(keys, [&](const crypto::PublicKey& key) { return enrolment.standing(key) == kAccepted; });
  if (!map_knows_it || (enrolment.is_format_1 && has_left && !keys.empty() && !returns_with_its_key))
    return std::nullopt;
  const Keys all = joined(keys, enrolment.keys);
  return Firm{all, false, era, must_show_era && all == keys};
}

std::optional<Firm> Firm::follow(const std::optional<Era>& shown) const {
  if (shown ? shown->number < era : must_show_era) return std::nullopt;
  return shown && shown->fences && shown->number > era ? Firm{keys, has_left, shown->number, true} : *this;
}

}  // namespace relaymesh::custody
