#pragma once

#include "http/http_server.h"
#include "node/access.h"

namespace relaymesh::gateway {

/// What a kind of request is about. Each route states it, and its guards follow from it.
enum class Subject : uint8_t {
  kOutbox,      ///< Of one channel to one peer.
  kInbox,       ///< Of one channel from one peer.
  kBothBoxes,   ///< Of one channel with one peer.
  kAllInboxes,  ///< Of one channel, or of all.
  kArchive,     ///< Of one peer, in the channel that it names or else in all.
  kSessions,    ///< In all channels, with the peer that it names or else with all.
  kBank,
  kMember,  ///< Clients find a peer's owner by it, so it is open to any.
};

/// Fails if the request covers more than the caller's peers and channels.
Status check_reach(const node::Reach& reach, Subject subject, const io::HttpRequest& request,
                   std::optional<std::string_view> peer);

}  // namespace relaymesh::gateway
