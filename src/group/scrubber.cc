#include "group/scrubber.h"

#include "group/replication/reading.h"

namespace relaymesh::group {
namespace {

constexpr Duration kPause = 5s;

}  // namespace

Scrubber::Scrubber(MemberContext& context, const std::vector<std::unique_ptr<Shard>>& shards)
    : context_(context), shards_(shards), timer_(context.runtime, [this] { read_next(); }) {
  timer_.set_after(kPause);
}

void Scrubber::read_next() {
  const ShardId shard = std::exchange(next_, (next_ + 1) % kShards);
  Replica& replica = shards_[shard]->replica();
  // Any other is to be mended, which reads it.
  const auto is_trusted = [&replica] { return replica.holding().is_live && !replica.holding().is_damaged; };
  if (!is_trusted()) return timer_.set_after(kPause);
  const auto on_read = [=, this, &replica, id = replica.copy()->id()](const Status& sound) {
    timer_.set_after(kPause);
    if (sound || !is_trusted() || replica.copy()->id() != id) return;
    replica.copy()->note_damage(shard, sound.error());
    // An owner now gives way. Any other member's owner finds that it cannot go on from the log.
    replica.end_feed();
  };
  read_despite_shortages(context_, replica.copy()->folder(), std::bind_front(&Host::scrub, &context_.host, shard),
                         lifetime_.guard(on_read));
}

}  // namespace relaymesh::group
