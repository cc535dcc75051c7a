#pragma once

#include <map>
#include <set>

#include "base/ids.h"
#include "custody/types.h"

namespace relaymesh::custody {

/// What an open store has learned from its peers, and no disk may keep, since a disk can go back in time.
struct Briefing {
  /// The channels that have caught up.
  std::map<ChannelId, LargestBatch> outboxes;
  std::set<ChannelId> inboxes;
  /// What the receivers of those outboxes last said that they read. Up to release 0.7.0, an owner tells none.
  std::map<ChannelId, uint64_t> label_formats;
};

Bytes encode(const Briefing& briefing);
/// Anything that cannot be read says nothing.
Briefing decode_briefing(ByteView bytes);

}  // namespace relaymesh::custody
