#include "gateway/api/reach.h"

#include <fmt/format.h>

#include "gateway/api/call.h"

namespace relaymesh::gateway {

/// It lists those that keep to one, so that a new kind of request is refused until it is added here.
static bool keeps_to_one_channel(const io::HttpRequest& request) {
  static constexpr std::array<std::string_view, 6> kCollections{"outbox",  "inbox", "receipts",
                                                                "lookups", "trace", "forks"};
  const std::string& collection = request.path[1];
  if (request.path.size() == 2) return collection == "inbox";
  return collection == "archive" ? !channel_of(request).empty() : std::ranges::count(kCollections, collection) > 0;
}

Status check_reach(const node::Reach& reach, const io::HttpRequest& request, std::optional<std::string_view> peer) {
  // Clients find a peer's owner by it.
  if (request.path.size() == 3 && request.path[1] == "group" && request.path[2] == "self") return {};
  if (request.parameter("body")) return fail("a token with limits cannot send again what was spooled for another peer");
  const bool keeps_to_one_peer = request.path.size() > 2 || request.path[1] == "sessions";
  if (!reach.peers.empty() && (!peer || !keeps_to_one_peer || std::ranges::count(reach.peers, *peer) == 0))
    return fail("this token is limited to the peers {}, and must name one", fmt::join(reach.peers, ", "));
  if (!reach.channels.empty() &&
      (!keeps_to_one_channel(request) || std::ranges::count(reach.channels, channel_of(request)) == 0))
    return fail("this token is limited to the channels {:?}, and must keep to one", fmt::join(reach.channels, ", "));
  return {};
}

}  // namespace relaymesh::gateway
