#pragma once

#include "gateway/api/call.h"
#include "gateway/api/digests.h"

// What the requests that submit one batch and many have in common.

namespace relaymesh::gateway {

/// From `Batch-Name`, `After`, and the headers of its properties and expiry. It has no id or size yet.
custody::Outcome<custody::Submission> parse_submission(const io::HttpHeaders& headers, const StatedDigests& digests);

/// For any batch once the gateway is displaced or if it is for another firm, and for a new one while its session is
/// infeasible or in doubt. One that was accepted before is then held, and may be repeated.
std::optional<Rejection> find_obstacle(const Call& call, const ChannelId& to, std::string_view id,
                                       protocol::Intake intake);

/// Gives what the client is told of a batch that the custody has refused in this turn.
void explain_refusal(const Call& call, const ChannelId& to, std::string_view id, const custody::Refusal& refusal,
                     const std::function<void(const Rejection&)>& tell);

/// A new batch is neither accepted nor refused on a state that tests may be about to change. The time that this takes
/// comes out of its `wait`.
void once_sure_of_session(const Call& call, const ChannelId& to, Duration wait,
                          std::function<void(protocol::Intake, Duration wait_left)> go_on);

/// As `Custody::submit_run`, if nothing stands in the session's way and no earlier upload waits for it.
bool submit_as_run(const Call& call, const ChannelId& to, std::span<const custody::WholeBatch> batches,
                   protocol::Intake intake, Duration wait, custody::VerdictsReply reply);

/// Adds `to`, `state` and any `problem`, for batches that have no receipt yet.
void describe_session(const Call& call, const ChannelId& to, boost::json::object& body);

}  // namespace relaymesh::gateway
