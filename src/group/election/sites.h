#pragma once

#include <span>

#include "group/types.h"

namespace relaymesh::group {

/// Which members can be lost together, and which only vote. Those that name no site are in one.
class Sites {
 public:
  struct Site {
    std::string name;
    Members members;  ///< Without those that are removed.
  };

  Sites() = default;
  explicit Sites(const Directory& directory);

  /// Empty unless a member names one.
  [[nodiscard]] const std::vector<Site>& all() const { return sites_; }
  [[nodiscard]] bool are_apart(MemberId one, MemberId other) const { return numbers_[one] != numbers_[other]; }
  /// Its holders are in two sites.
  [[nodiscard]] bool spans(const Record& record) const {
    return record.second != 0 && are_apart(record.owner, record.second);
  }
  [[nodiscard]] bool is_witness(MemberId member) const { return witnesses_.contains(member); }
  /// How many of those are in the member's site.
  [[nodiscard]] size_t count_beside(MemberId member, std::span<const MemberId> others) const;

  /// Brings members forward in a shard's order, so that the sites take turns at its head. The first stays.
  void interleave(std::vector<MemberId>& order) const;
  /// Those of such an order who should have a copy: three, or four if the loss of any site then leaves two.
  [[nodiscard]] std::span<const MemberId> copy_keepers(const std::vector<MemberId>& order) const;

  /// Why the loss of a site would stop the group even with every member well. Otherwise empty.
  [[nodiscard]] std::string weakness() const;

 private:
  std::vector<Site> sites_;
  std::array<uint8_t, 256> numbers_{};  ///< By member.
  Members witnesses_;
};

}  // namespace relaymesh::group
