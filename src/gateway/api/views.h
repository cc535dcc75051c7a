#pragma once

#include <boost/json/value.hpp>

#include "gateway/api/call.h"
#include "gateway/api/reports.h"

// The JSON that the API serves. docs/openapi.json gives its schemas.

namespace relaymesh::gateway {

/// About one peer, or all. The gateway has a transport.
SessionsReport sessions_report(const ApiState& api, std::optional<NodeId> peer);
PeersReport peers_report(const Gateway& gateway);
/// The current ones and then the latest former ones, few enough for a header.
std::vector<std::string> keys_of(const network::Enrolment& enrolment);
boost::json::value fork_view(std::string_view to, const std::optional<custody::Fork>& fork);
/// Adds `channel`, unless it is the unnamed one.
boost::json::object in_channel(const std::string& channel, boost::json::object view);
boost::json::object batch_view(const custody::BatchInfo& batch);
boost::json::object sent_view(const custody::SentBatch& sent);
/// How much of it has been given to the transport.
uint64_t sent_bytes(const custody::OutboxStats& outbox, const custody::SentBatch& sent);
boost::json::object cut_view(const Gateway& gateway, const protocol::SessionReport& report);
/// The error code that a new batch would get. Empty if it would be taken.
std::string_view refusal_of_new(const ApiState& api, const protocol::SessionReport& report, const std::string& channel);

}  // namespace relaymesh::gateway
