#pragma once

#include <utility>
#include <vector>

#include "base/time.h"
#include "protocol/link_ends.h"

namespace relaymesh::protocol {

/// A link that is far too narrow fails a test, answers it late, and fails the next. A session that needs it is not
/// protected in between.
class Relapses {
 public:
  /// The session falls short for want of these links.
  void on_shortfall(std::vector<LinkEnds> links, Instant now) {
    links_ = std::move(links);
    if (!std::exchange(falls_short_, true)) began_ = now;
  }

  /// `is_late` if one of those links still answers late.
  void on_recovery(Instant now, bool is_late) {
    if (!std::exchange(falls_short_, false)) return;
    const bool was_a_relapse = began_ < ended_ + kBrief && now < began_ + kBrief;
    ended_ = now;
    until_ = is_late ? now + 2 * kBrief : was_a_relapse ? now + kBrief : now;
  }

  /// Whether it has recovered, and is likely to fall short again at once.
  [[nodiscard]] bool expects_one(Instant now) const { return now < until_; }
  [[nodiscard]] Instant until() const { return until_; }
  [[nodiscard]] const std::vector<LinkEnds>& links() const { return links_; }

 private:
  static constexpr Duration kBrief = 1500ms;

  std::vector<LinkEnds> links_;
  bool falls_short_ = false;
  Instant began_;
  Instant ended_ = Instant::min();
  Instant until_ = Instant::min();
};

}  // namespace relaymesh::protocol
