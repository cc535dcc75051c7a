#include "group/replication/reading.h"

#include <atomic>

#include "group/replication/folder.h"

namespace relaymesh::group {
namespace {

constexpr Duration kRetryInterval = 1s;

/// A store's readers pass on only the text of an error.
class ShortageWatch final : public Folder {
 public:
  explicit ShortageWatch(store::DiskPtr disk) : Folder(std::move(disk), "") {}

  store::DiskResult<std::vector<std::string>> list() override { return heed(Folder::list()); }
  store::DiskResult<store::FilePtr> open(const std::string& name) override { return heed(Folder::open(name)); }
  store::DiskResult<store::FilePtr> open_to_read(const std::string& name) override {
    return heed(Folder::open_to_read(name));
  }
  store::DiskResult<Buffer> read_once(const std::string& name, uint64_t offset, size_t size) override {
    return heed(Folder::read_once(name, offset, size));
  }
  [[nodiscard]] bool has_met_one() const { return has_met_one_; }

 private:
  template <typename T>
  store::DiskResult<T> heed(store::DiskResult<T> result) {
    if (!result && result.error().is_shortage) has_met_one_ = true;
    return result;
  }

  std::atomic<bool> has_met_one_ = false;
};

}  // namespace

void read_despite_shortages(Context& context, const store::DiskPtr& store,
                            const std::function<void(store::DiskPtr, Verdict)>& read, const Verdict& done) {
  const auto watch = std::make_shared<ShortageWatch>(store);
  const Task again = context.guard([=, &context] { read_despite_shortages(context, store, read, done); });
  const Task later =
      context.guard([again, &context] { context.runtime.schedule(context.now() + kRetryInterval, again); });
  read(watch, [=](const Status& sound) { sound || !watch->has_met_one() ? done(sound) : later(); });
}

void verify_despite_shortages(Context& context, ShardId shard, const store::DiskPtr& store,
                              const store::SegmentLengths& unread, const Verdict& done) {
  const auto verify = [&host = context.host, shard, unread](store::DiskPtr disk, Verdict verdict) {
    host.verify(shard, std::move(disk), unread, std::move(verdict));
  };
  read_despite_shortages(context, store, verify, done);
}

}  // namespace relaymesh::group
