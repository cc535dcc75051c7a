#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>

#include "base/node_table.h"
#include "base/runtime.h"
#include "wire/frames.h"

namespace relaymesh::protocol {

/// Which plan, and for how long its sender may use it.
struct Tenure {
  wire::PlanId plan{};
  wire::Moment issued;
  std::chrono::seconds lifetime{};
};

/// Lets each authentic control message and generation through once.
///
/// Whatever it forgets, it refuses from then on, so filling its memory replays nothing, and each origin has a memory of
/// its own. Age is judged against the latest date that the same boot of that origin has signed. So a clock that is
/// wrong, there or here, locks no one out.
class ReplayGuard {
 public:
  struct Past {
    bool has_expired = false;
    /// If the plan has been here before, generations below this have been too.
    std::optional<uint64_t> floor;
  };

  explicit ReplayGuard(Runtime& runtime) : runtime_(runtime), tidy_timer_(runtime, [this] { tidy(); }) {}

  bool is_new(NodeId origin, const wire::Stamp& stamp);

  /// Of the marks of messages, which only recent ones take.
  [[nodiscard]] size_t message_bytes() const;

  /// Whether the origin has already signed a date that is nearly so late. To believe this one then does no harm.
  [[nodiscard]] bool is_expected(NodeId origin, const wire::Moment& moment) const;
  /// For an authentic plan that is not installed.
  Past past_of(NodeId origin, const Tenure& tenure);
  /// The plan is no longer installed.
  void retire(NodeId origin, const Tenure& tenure, uint64_t floor);

 private:
  struct Floor {
    uint64_t generation = 0;
    int64_t expires_s = 0;
  };
  struct Boot {
    int64_t latest_s = 0;
    Instant advanced;  ///< When `latest_s` last did.
    /// A bit for each count from the word of `least_count` on. Lower ones are refused.
    std::vector<uint64_t> seen;
    uint64_t least_count = 0;
    uint64_t counts_end = 0;
    /// `counts_end` at the last tidying. By the next, what is lower has outlived its stamp.
    uint64_t settled_end = 0;
    /// By date of issue. Flat, since thousands of small and lasting nodes would each pin a page among the buffers.
    boost::container::flat_map<std::pair<int64_t, wire::PlanId>, Floor> floors;
    int64_t floors_from_s = 0;  ///< Earlier plans have lost theirs.
    int64_t known_from_s = 0;   ///< What it signed earlier has been forgotten.
  };
  /// Enough to refuse what a boot has signed, and nothing of any other.
  struct ForgottenBoot {
    uint32_t number = 0;
    uint32_t latest_s = 0;
    Instant forgotten;
  };
  struct Origin {
    boost::container::flat_map<uint32_t, Boot> boots;
    std::vector<ForgottenBoot> forgotten;  ///< Oldest first.
    size_t floors = 0;
    /// Boots that ended earlier have lost even their numbers. That lapses a plan's lifetime after they were forgotten,
    /// or a clock that was set back would be locked out.
    int64_t boots_from_s = 0;
    Instant lapses;
  };

  /// Null if it has been forgotten.
  Boot* hear(NodeId id, const wire::Moment& moment);
  void forget_a_boot(Origin& origin);
  static void refuse_below(Boot& boot, uint64_t count);
  static void drop_expired_floors(Origin& origin, Boot& boot);
  static void drop_floors(Origin& origin, Boot& boot, size_t oldest);
  void tidy();

  Runtime& runtime_;
  NodeTable<Origin> origins_;
  Timer tidy_timer_;
};

}  // namespace relaymesh::protocol
