#include "group/replication/reading.h"

#include "group/replication/shortage_watch.h"

namespace relaymesh::group {
namespace {

constexpr Duration kRetryInterval = 1s;

}  // namespace

void read_despite_shortages(MemberContext& context, const store::DiskPtr& store,
                            const std::function<void(store::DiskPtr, Verdict)>& read, const Verdict& done) {
  const auto watch = std::make_shared<ShortageWatch>(store);
  const Task again = context.guard([=, &context] { read_despite_shortages(context, store, read, done); });
  const Task later =
      context.guard([again, &context] { context.runtime.schedule(context.now() + kRetryInterval, again); });
  read(watch, [=](const Status& sound) { sound || watch->shortages() == 0 ? done(sound) : later(); });
}

void verify_despite_shortages(MemberContext& context, ShardId shard, const store::DiskPtr& store,
                              const store::SegmentLengths& unread, const Verdict& done) {
  const auto verify = [&host = context.host, shard, unread](store::DiskPtr disk, Verdict verdict) {
    host.verify(shard, std::move(disk), unread, std::move(verdict));
  };
  read_despite_shortages(context, store, verify, done);
}

}  // namespace relaymesh::group
