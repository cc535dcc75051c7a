#pragma once

#include "group/shard.h"

namespace relaymesh::group {

/// Has the host read this member's copies in turn, so that damage is mended while the other copies are sound.
class Scrubber {
 public:
  Scrubber(MemberContext& context, const std::vector<std::unique_ptr<Shard>>& shards);

 private:
  void read_next();

  MemberContext& context_;
  const std::vector<std::unique_ptr<Shard>>& shards_;
  ShardId next_ = 0;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::group
