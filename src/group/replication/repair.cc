#include "group/replication/repair.h"

#include "group/replication/reading.h"
#include "store/checksum.h"

namespace relaymesh::group {
namespace {

constexpr Duration kRepairRetryInterval = 1s;
constexpr size_t kMostFlawsAtOnce = 16;
static_assert(kMostFlawsAtOnce * store::kChunkBytes < kMaxMessageBytes);

store::DiskStatus write_what_fits(store::Disk& store, std::span<const Flaw> flaws, std::span<const Buffer> chunks) {
  for (size_t i = 0; i < std::min(flaws.size(), chunks.size()); ++i) {
    const Flaw& flaw = flaws[i];
    if (chunks[i].size() != flaw.size || store::checksum(chunks[i].view()) != flaw.checksum) continue;
    RM_ASSIGN(const std::vector<std::string> names, store.list());
    RM_ASSIGN(const store::FilePtr file,
              std::ranges::count(names, flaw.name) > 0 ? store.open(flaw.name) : store.create(flaw.name));
    RM_TRY(file->write(flaw.offset, std::array{chunks[i].view()}));
    RM_TRY(file->sync());
  }
  return store.sync_names();
}

}  // namespace

Repair::Repair(MemberContext& context, ShardId shard, store::DiskPtr store, Members donors,
               std::function<void(const Flaws&)> done)
    : context_(context),
      shard_(shard),
      store_(std::move(store)),
      donors_(std::move(donors)),
      done_(std::move(done)),
      writes_(context.runtime, context.on_failure),
      retry_timer_(context.runtime, [this] { ask(); }) {
  find_flaws();
}

// Names that have been put right may show more flaws, so it goes round until nothing changes.
void Repair::find_flaws() {
  const auto found = std::make_shared<Flaws>();
  const auto find = [found, &host = context_.host](store::DiskPtr store, Verdict verdict) {
    host.find_flaws(std::move(store), [found, verdict = std::move(verdict)](Flaws flaws) {
      *found = std::move(flaws);
      verdict(fail("a shortage would make these wrong"));
    });
  };
  read_despite_shortages(context_, store_, find, lifetime_.guard([this, found](const Status&) {
    const Flaws before = std::exchange(flaws_, std::move(*found));
    if (flaws_.chunks.empty() || flaws_.chunks == before.chunks) return std::exchange(done_, nullptr)(flaws_);
    has_found_any_ = true;
    unasked_ = donors_;
    ask();
  }));
}

void Repair::ask() {
  if (unasked_.empty()) return find_flaws();
  if (!asked_) {
    const std::span rest = std::span(flaws_.chunks).subspan(next_flaw_);
    const std::span some = rest.first(std::min(rest.size(), kMostFlawsAtOnce));
    asked_ = {{shard_}, context_.runtime.random().next(), {some.begin(), some.end()}};
  }
  if (asked_->flaws.empty() || !donors_.contains(*unasked_.begin())) return turn_to_next_donor();
  context_.send(*unasked_.begin(), *asked_);
  retry_timer_.set_after(kRepairRetryInterval);
}

void Repair::turn_to_next_donor() {
  unasked_.erase(unasked_.begin());
  next_flaw_ = 0;
  asked_.reset();
  ask();
}

void Repair::pass_over(MemberId donor) { donors_.erase(donor); }

void Repair::answer(MemberContext& context, const Copy* copy, MemberId to, Need need) {
  const auto spares = std::make_shared<Spares>(Spares{need.topic, need.id});
  if (copy == nullptr) return context.send(to, *spares);
  need.flaws.resize(std::min(need.flaws.size(), kMostFlawsAtOnce));
  const size_t wanted = need.flaws.size();
  context.runtime.offload(
      Work::kDisk,
      [spares, store = copy->folder(), flaws = std::move(need.flaws)] {
        for (const Flaw& flaw : flaws) {
          const auto chunk = store->read_once(flaw.name, flaw.offset, std::min<size_t>(flaw.size, store::kChunkBytes));
          if (!chunk && chunk.error().is_shortage) return;
          spares->chunks.push_back(chunk.value_or(Buffer()));
        }
      },
      // After a shortage it says nothing, and is asked again.
      context.guard([&context, to, spares, wanted] {
        if (spares->chunks.size() == wanted) context.send(to, *spares);
      }));
}

void Repair::on_spares(MemberId from, Spares spares) {
  if (!asked_ || spares.id != asked_->id || from != *unasked_.begin()) return;
  retry_timer_.cancel();
  next_flaw_ += asked_->flaws.size();
  writes_.add(
      [store = store_, flaws = std::move(asked_->flaws), chunks = std::move(spares.chunks)] {
        // A bad sector may take no write. The chunk then stays a flaw.
        store::DiskStatus written = write_what_fits(*store, flaws, chunks);
        return !written && written.error().is_shortage ? written : store::DiskStatus();
      },
      [this] { ask(); });
  asked_.reset();
}

}  // namespace relaymesh::group
