#pragma once

#include "protocol/blame/outlook.h"
#include "protocol/sending/candidate.h"

namespace relaymesh::protocol {

/// Full copies on z + 1 short routes, for a session's smallest generations. They take half the frames of stripes and
/// cost a third more, which comes out of an allowance of one part in a hundred of what the larger ones bill.
class ShortCopies {
 public:
  /// `link_price_per_gb` is the session's mean. `room` gives the capacity that it may use.
  ShortCopies(Outlook& outlook, const network::Session& session, double link_price_per_gb,
              std::function<planner::Room()> room)
      : outlook_(outlook), session_(session), link_price_per_gb_(link_price_per_gb), room_(std::move(room)) {}

  /// The copies, if there are any and the allowance covers them in place of `stripes`. `doubt_cost` is what a unit of
  /// surcharge is worth, in dollars a GB.
  Candidate* instead_of(const Candidate& stripes, size_t generation_bytes, double doubt_cost);
  /// `stripes` is what would have carried the generation otherwise.
  void note_sent(const Candidate& used, const Candidate& stripes, size_t generation_bytes);
  /// Follows a change of the outlook.
  void review(Instant now);

  /// Null until they are first wanted, and while a failure closes them.
  [[nodiscard]] const std::shared_ptr<Candidate>& candidate() const { return candidate_; }

 private:
  [[nodiscard]] double premium(const Candidate& stripes, size_t generation_bytes) const;
  void make(double doubt_cost);

  Outlook& outlook_;
  network::Session session_;
  double link_price_per_gb_;
  std::function<planner::Room()> room_;
  double allowance_dollars_ = 0;
  std::shared_ptr<Candidate> candidate_;
  bool is_current_ = false;
  Instant kept_until_;
};

}  // namespace relaymesh::protocol
