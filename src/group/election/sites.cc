#include "group/election/sites.h"

#include <fmt/ranges.h>

namespace relaymesh::group {

Sites::Sites(const Directory& directory) {
  if (!directory.has_sites()) return;
  for (const Listing& listing : directory.listings) {
    auto site = std::ranges::find(sites_, listing.site, &Site::name);
    if (site == sites_.end()) site = sites_.insert(site, {listing.site});
    numbers_[listing.member] = static_cast<uint8_t>(site - sites_.begin());
    if (!listing.is_removed) site->members.insert(listing.member);
    if (listing.is_witness) witnesses_.insert(listing.member);
  }
  std::erase_if(sites_, [](const Site& site) { return site.members.empty(); });
}

size_t Sites::count_beside(MemberId member, std::span<const MemberId> others) const {
  return std::ranges::count_if(others, [&](MemberId other) { return !are_apart(member, other); });
}

void Sites::interleave(std::vector<MemberId>& order) const {
  for (auto place = order.begin(); place != order.end() && place - order.begin() <= ptrdiff_t{kCopies}; ++place) {
    const auto next = std::ranges::min_element(place, order.end(), {}, [&](MemberId member) {
      return count_beside(member, {order.begin(), place});
    });
    std::rotate(place, next, next + 1);
  }
}

std::span<const MemberId> Sites::copy_keepers(const std::vector<MemberId>& order) const {
  if (order.size() <= kCopies) return order;
  const std::span four = std::span(order).first(kCopies + 1);
  const bool are_two_pairs =
      std::ranges::all_of(four, [&](MemberId member) { return count_beside(member, four) == 2; });
  return are_two_pairs ? four : four.first(kCopies);
}

std::string Sites::weakness() const {
  for (const Site& site : sites_) {
    if (site.name.empty()) return fmt::format("no site is named for member {}", fmt::join(site.members, " or "));
  }
  for (const Site& lost : sites_) {
    Members left;
    for (const Site& site : sites_) {
      if (&site != &lost) left.insert(site.members.begin(), site.members.end());
    }
    if (std::ranges::count_if(left, [&](MemberId member) { return !is_witness(member); }) < 2)
      return fmt::format("fewer than two members outside site {} hold batches. Add one in another site", lost.name);
    if (left.size() <= lost.members.size())
      return fmt::format("site {} has half of the members or more. Add a witness in a site of its own", lost.name);
  }
  return "";
}

}  // namespace relaymesh::group
