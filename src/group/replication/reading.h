#pragma once

#include "group/context.h"

namespace relaymesh::group {

using Verdict = std::function<void(Status)>;

/// Has `read` judge the store, and again if it fails after a shortage, which says nothing of the store's bytes.
void read_despite_shortages(MemberContext& context, const store::DiskPtr& store,
                            const std::function<void(store::DiskPtr, Verdict)>& read, const Verdict& done);
/// The same with `Host::verify`.
void verify_despite_shortages(MemberContext& context, ShardId shard, const store::DiskPtr& store,
                              const store::SegmentLengths& unread, const Verdict& done);

}  // namespace relaymesh::group
