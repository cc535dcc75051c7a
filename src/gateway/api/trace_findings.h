#pragma once

#include <boost/json/object.hpp>

#include "custody/namesakes.h"
#include "gateway/api/call.h"

namespace relaymesh::gateway {

/// What one side of one channel can truly say of a name, in the words of `relaymesh trace`.
struct TraceFindings {
  struct Batch {
    /// By which the batches of several channels are put in order. It is never later than that of the one before.
    custody::SigningTime time;
    boost::json::object view;
    /// As in `batch 7 to bank-b@pay, "eod-mon", accepted at ...`.
    std::string summary;
  };

  Session session;
  /// The latest first.
  std::vector<Batch> batches;
  /// Of the latest on the disk, even if the gateway cannot vouch for it.
  std::string latest_id;
  /// Why it cannot tell what it has, if it cannot.
  std::optional<custody::Refusal> unsure;
  /// The latest file of that name is in doubt, or was dropped, so no earlier one may stand in for it.
  std::optional<custody::Refusal> lost;
  /// When a dropped one was accepted, if that is known. A file that was sent since, in any channel, is later.
  custody::SigningTime lost_at = custody::SigningTime::max();
  /// Other files of that name that are no batches here, and what was not searched.
  std::vector<std::string> warnings;
  /// One of those is a later upload, which was refused or is under way.
  bool has_later_upload = false;
};

/// Why that side cannot tell what it has under the name, if it cannot.
std::optional<custody::Refusal> doubt_about(const Gateway& gateway, const Session& session,
                                            const custody::Sought& sought);

/// `doubt` is as the search began, since a disk that caught up meanwhile may have gained batches behind it.
TraceFindings interpret(const Gateway& gateway, const Session& session, const custody::Sought& sought,
                        custody::Namesakes found, std::optional<custody::Refusal> doubt);

}  // namespace relaymesh::gateway
