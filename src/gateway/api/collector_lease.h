#pragma once

#include "custody/inbox/collector_lease.h"
#include "gateway/api/call.h"

// The operations on a collector's lease.

namespace relaymesh::gateway {

void get_lease(const Call& call, const ChannelId& from);
void take_lease(const Call& request, const ChannelId& from);
void renew_lease(const Call& request, const ChannelId& from);
void waive_sender(const Call& request, const ChannelId& from);

/// Removes `lease` and `collector` from a request's body. Nothing if it has neither.
custody::Outcome<std::optional<custody::LeaseId>> extract_lease_id(boost::json::object& body);
void refuse_lost_lease(const Call& call, const ChannelId& from);

}  // namespace relaymesh::gateway
