#pragma once

#include <algorithm>
#include <array>
#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"

// A bank of several machines. docs/contributors/replication.md has the model and the rules, which comments here cite by
// number.

namespace relaymesh::group {

/// From 1 to kMaxMembers. Zero is none.
using MemberId = uint8_t;
inline constexpr MemberId kMaxMembers = 32;
/// Every heartbeat has 48, so the usual ones take no allocation.
using Members = boost::container::small_flat_set<MemberId, 8>;

/// The owner, the second holder, and a follower that can take the place of either at once. No group is smaller.
inline constexpr size_t kCopies = 3;

/// Whether the condition holds for more than half of them.
template <typename Condition>
bool is_majority(const Members& roster, Condition condition) {
  return 2 * static_cast<size_t>(std::ranges::count_if(roster, condition)) > roster.size();
}

/// The sessions with some peers, in both directions. A shard has one store, one owner and one term at a time.
using ShardId = uint8_t;
inline constexpr ShardId kShards = 24;
constexpr ShardId shard_of(NodeId peer) { return static_cast<ShardId>(index(peer) % kShards); }

/// Under which the register has the shard's record.
inline std::string key_of(ShardId shard) { return (shard < 10 ? "shard-0" : "shard-") + std::to_string(shard); }

/// One try at owning a shard. The random part keeps two tries apart even if the register has gone back.
struct Term {
  uint64_t number = 0;
  std::array<uint8_t, 16> salt{};

  auto operator<=>(const Term&) const = default;
};

/// Releases before 0.3.3 counted from 1. A claim skips to this, so that nothing left of their groups outranks it.
inline constexpr uint64_t kLeastTermNumber = 1'000'000'000;

/// Who holds a shard in a term, and who votes on the next. Term zero is no record.
struct Record {
  Term term;
  MemberId owner = 0;
  MemberId second = 0;  ///< None only while the owner is the whole roster.
  Members roster;
  /// The last roster that was known to have served when this was proposed. It differs only during a change (rule 10).
  Members former;

  [[nodiscard]] bool is_held_by(MemberId member) const { return member == owner || member == second; }
  [[nodiscard]] MemberId other_holder(MemberId holder) const { return holder == owner ? second : owner; }
  bool operator==(const Record&) const = default;
};

/// One start of one member.
struct Life {
  MemberId member = 0;
  uint64_t boot = 0;

  auto operator<=>(const Life&) const = default;
};

struct Listing {
  MemberId member = 0;
  std::string address;  ///< `host:port`, for the other members.
  /// It stays listed, so that it can be reached while it hands its shards on.
  bool is_removed = false;
  /// Counts the changes to this member. Directories merge by it, so no change undoes another member's.
  uint64_t version = 0;
  std::string site;         ///< Empty if it names none.
  bool is_witness = false;  ///< It votes, and holds no copy.
  /// It was removed by a takeover, and lists itself again once it has heard of that.
  bool is_left_behind = false;

  auto operator<=>(const Listing&) const = default;
};

/// The members that the operator wants. Each shard's roster follows it, one member at a time.
struct Directory {
  std::vector<Listing> listings;  ///< By member.
  /// The number of the last takeover's term, or zero. A directory of a later era replaces this one whole.
  uint64_t era = 0;
  std::vector<Life> survivors;  ///< The processes that made that takeover.

  [[nodiscard]] Members members() const {
    Members all;
    for (const Listing& listing : listings) {
      if (!listing.is_removed) all.insert(listing.member);
    }
    return all;
  }
  /// Those that are no witnesses.
  [[nodiscard]] Members keepers() const {
    Members all;
    for (const Listing& listing : listings) {
      if (!listing.is_removed && !listing.is_witness) all.insert(listing.member);
    }
    return all;
  }
  [[nodiscard]] Members left_behind() const {
    Members all;
    for (const Listing& listing : listings) {
      if (listing.is_left_behind) all.insert(listing.member);
    }
    return all;
  }
  /// Not while the machines that a takeover left behind are away, since most of the register's went with them.
  [[nodiscard]] bool needs_register() const { return left_behind().empty(); }
  [[nodiscard]] bool has_sites() const {
    return std::ranges::any_of(listings, [](const Listing& one) { return !one.is_removed && !one.site.empty(); });
  }
  /// Tells one group of a bank from another. It is stored as the address of a removed member zero. Empty
  /// for a group that was founded before 0.3.2.
  [[nodiscard]] std::string_view identity() const {
    return !listings.empty() && listings.front().member == 0 ? listings.front().address : std::string_view();
  }
  /// The number of the term in which the group was founded, which is member zero's version.
  [[nodiscard]] uint64_t first_term() const { return identity().empty() ? 0 : listings.front().version; }
  /// One that is empty may join any group.
  [[nodiscard]] bool is_of_another_group(const Directory& other) const {
    return !listings.empty() && !other.listings.empty() && identity() != other.identity();
  }
  auto operator<=>(const Directory&) const = default;
};

}  // namespace relaymesh::group
