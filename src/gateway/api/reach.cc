#include "gateway/api/reach.h"

#include <fmt/format.h>

#include "gateway/api/call.h"

namespace relaymesh::gateway {

Status check_reach(const node::Reach& reach, Subject subject, const io::HttpRequest& request,
                   std::optional<std::string_view> peer) {
  using enum Subject;
  if (subject == kMember) return {};
  if (request.parameter("body") == "spooled")
    return fail("a token with limits cannot send again what was spooled for another peer");
  const bool keeps_to_one_peer = subject != kBank && subject != kAllInboxes;
  const bool keeps_to_one_channel =
      subject == kArchive ? !channel_of(request).empty() : subject != kBank && subject != kSessions;
  if (!reach.peers.empty() && (!peer || !keeps_to_one_peer || std::ranges::count(reach.peers, *peer) == 0))
    return fail("this token is limited to the peers {}, and must name one", fmt::join(reach.peers, ", "));
  if (!reach.channels.empty() &&
      (!keeps_to_one_channel || std::ranges::count(reach.channels, channel_of(request)) == 0))
    return fail("this token is limited to the channels {:?}, and must keep to one", fmt::join(reach.channels, ", "));
  return {};
}

}  // namespace relaymesh::gateway
