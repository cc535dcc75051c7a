#include "group/succession.h"

namespace relaymesh::group {
namespace {

constexpr Duration kRetryInterval = 5s;

}  // namespace

std::string Succession::advance() {
  if (phase_ == Phase::kStopping && std::ranges::all_of(shards_, &Shard::is_at_rest))
    part_ == Part::kSurvivor ? read_copies() : sort();
  if (phase_ == Phase::kComparing) compare();
  return waits_for_;
}

bool Succession::may_replace_another(ShardId shard) const {
  const Holding own = shards_[shard]->replica().holding();
  bool has_a_live_twin = false;
  for (const Life& survivor : directory().survivors) {
    const auto other = context_.others.find(survivor.member);
    const Holding theirs = other != context_.others.end() ? other->second.said.shards[shard].holding : Holding{};
    if (!theirs.is_whole()) continue;
    has_a_live_twin = own.is_live && theirs.is_live;
    if (!has_a_live_twin) break;
  }
  return own.is_whole() && !has_a_live_twin;
}

void Succession::read_copies() {
  phase_ = Phase::kReading;
  waits_for_ = "its copies from before the takeover to be read";
  for (ShardId shard = 0; shard < kShards; ++shard) {
    if (!may_replace_another(shard)) continue;
    ++shards_left_;
    Copy& copy = *shards_[shard]->replica().copy();
    context_.host.verify(shard, copy.folder(), {}, lifetime_.guard([this, shard, &copy](const Status& sound) {
      if (!sound) context_.host.on_event("copy_failed", shard, sound.error().message);
      copy.is_damaged |= !sound;
      if (--shards_left_ == 0) take_inventory();
    }));
  }
  if (shards_left_ == 0) take_inventory();
}

void Succession::take_inventory() {
  phase_ = Phase::kSaving;
  own_.copies_era = context_.book.pledges.copies_era;
  for (ShardId shard = 0; shard < kShards; ++shard) {
    own_.records[shard] = shards_[shard]->replica().pledge().record;
    own_.holdings[shard] = shards_[shard]->replica().holding();
  }
  context_.book.save(lifetime_.guard([this] {
    phase_ = Phase::kComparing;
    context_.on_news();
  }));
}

const Heartbeat* Succession::word_of(const Life& survivor) const {
  const auto other = context_.others.find(survivor.member);
  if (other == context_.others.end()) return nullptr;
  const Heartbeat& said = other->second.said;
  return said.boot == survivor.boot && said.directory.era == directory().era ? &said : nullptr;
}

std::optional<Inventory> Succession::inventory() const {
  const auto may_need_it = [&](const Life& survivor) {
    const auto other = context_.others.find(survivor.member);
    if (other == context_.others.end()) return false;
    const Heartbeat& said = other->second.said;
    return said.boot == survivor.boot && (said.directory.era != directory().era || !said.has_caught_up);
  };
  const bool is_shown = part_ == Part::kSurvivor && phase_ >= Phase::kComparing &&
                        std::ranges::any_of(directory().survivors, may_need_it);
  return is_shown ? std::optional(own_) : std::nullopt;
}

void Succession::compare() {
  std::map<MemberId, Inventory> inventories{{context_.self, own_}};
  for (const Life& survivor : directory().survivors) {
    if (survivor.member == context_.self) continue;
    const Heartbeat* said = word_of(survivor);
    if (said == nullptr || !said->inventory) {
      waits_for_ = fmt::format(
          "member {}, in a takeover. If that has stopped or restarted since, run `relaymesh group take-over` again",
          survivor.member);
      return;
    }
    inventories[survivor.member] = *said->inventory;
  }
  for (ShardId shard = 0; shard < kShards; ++shard)
    inheritances_[shard] = inheritance_of(shard, directory(), inventories);
  sort();
}

void Succession::sort() {
  phase_ = Phase::kSorting;
  waits_for_ = "its copies from before the takeover to be read";
  shards_left_ = kShards;
  for (ShardId shard = 0; shard < kShards; ++shard) {
    const Inheritance& inheritance = inheritances_[shard];
    Copy* copy = shards_[shard]->replica().copy();
    // Another site may have gone on with the sessions, so the next owner must ask the peers.
    if (copy != nullptr) copy->briefing.clear();
    if (copy != nullptr && (part_ == Part::kLatecomer || inheritance.have_leftovers.contains(context_.self))) {
      set_aside(shard);
    } else if (copy != nullptr && inheritance.record.owner == context_.self && inheritance.is_unproven) {
      prove(shard);
    } else {
      on_shard_done();
    }
  }
}

void Succession::prove(ShardId shard) {
  context_.host.verify(shard, shards_[shard]->replica().copy()->folder(), {},
                       lifetime_.guard([this, shard](const Status& sound) {
                         if (sound) return on_shard_done();
                         context_.host.on_event("copy_failed", shard, sound.error().message);
                         set_aside(shard);
                       }));
}

void Succession::set_aside(ShardId shard) {
  Replica& replica = shards_[shard]->replica();
  const auto on_kept = [this, shard, &replica](const Status& kept) {
    if (kept) {
      replica.release();
      return on_shard_done();
    }
    waits_for_ = "its batches from before the takeover to be set aside, which failed: " + kept.error().message;
    context_.host.on_event("leftovers_failed", std::nullopt, kept.error().message);
    context_.runtime.schedule(context_.now() + kRetryInterval, lifetime_.guard([this, shard] { set_aside(shard); }));
  };
  context_.host.keep_leftovers(replica.copy()->folder(), replica.holding().is_whole(), lifetime_.guard(on_kept));
}

void Succession::stamp() {
  phase_ = Phase::kStamping;
  shards_left_ = kShards;
  for (ShardId shard = 0; shard < kShards; ++shard)
    shards_[shard]->replica().pledge().record = inheritances_[shard].record;
  for (const auto& shard : shards_) {
    Replica& replica = shard->replica();
    if (replica.pledge().record.owner != context_.self) {
      on_shard_done();
      continue;
    }
    if (replica.copy() == nullptr) replica.start_empty();
    replica.stamp(replica.pledge().record.term, false, lifetime_.guard([this] { on_shard_done(); }));
  }
}

void Succession::on_shard_done() {
  if (--shards_left_ > 0) return;
  context_.book.pledges.copies_era = directory().era;
  part_ == Part::kSurvivor&& phase_ == Phase::kSorting ? stamp() : done_();
}

}  // namespace relaymesh::group
