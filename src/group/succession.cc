#include "group/succession.h"

#include "group/replication/reading.h"

namespace relaymesh::group {
namespace {

constexpr Duration kRetryInterval = 5s;

std::string waiting_for(MemberId survivor) {
  return fmt::format(
      "member {}, in a takeover. If that is lost, or waits for the takeover to end, run `relaymesh group take-over` "
      "again",
      survivor);
}

}  // namespace

std::string Succession::advance() {
  if (phase_ == Phase::kStopping && std::ranges::all_of(shards_, &Shard::is_at_rest))
    part_ == Part::kSurvivor ? read_copies() : sort();
  if (phase_ == Phase::kComparing) compare();
  return waits_for_;
}

void Succession::on_spares(MemberId from, Spares spares) {
  const auto repair = repairs_.find(spares.topic.shard);
  if (repair != repairs_.end()) repair->second.on_spares(from, std::move(spares));
}

void Succession::read_copies() {
  if (context_.book.pledges.inventory_era() == directory().era) {
    phase_ = Phase::kComparing;
    return;
  }
  phase_ = Phase::kReading;
  waits_for_ = "its copies from before the takeover to be read";
  shards_left_ = kShards;
  for (ShardId shard = 0; shard < kShards; ++shard)
    shards_[shard]->replica().copy() != nullptr ? read(shard) : on_read(shard);
}

void Succession::read(ShardId shard) {
  Copy& copy = *shards_[shard]->replica().copy();
  verify_despite_shortages(context_, shard, copy.folder(), {},
                           lifetime_.guard([this, shard, &copy](const Status& sound) {
                             copy.is_damaged = !sound;
                             if (sound || repairs_.contains(shard)) return on_read(shard);
                             context_.host.on_event("copy_failed", shard, sound.error().message);
                             repair(shard);
                           }));
}

void Succession::repair(ShardId shard) {
  Members donors;
  for (const Life& survivor : directory().survivors) donors.insert(survivor.member);
  donors.erase(context_.self);
  repairs_.try_emplace(shard, context_, shard, shards_[shard]->replica().copy()->folder(), std::move(donors),
                       [this, shard](const Flaws& left) {
                         has_sound_records_[shard] = left.has_sound_records && !left.chunks.empty();
                         left.chunks.empty() ? read(shard) : on_read(shard);
                       });
}

void Succession::on_read(ShardId shard) {
  const Task count = lifetime_.guard([this] {
    if (--shards_left_ == 0) take_inventory();
  });
  // A follower's copy must be as the inventory says even after a power cut.
  Copy* copy = shards_[shard]->replica().copy();
  copy != nullptr && copy->is_live ? copy->finish(false, count) : count();
}

void Succession::take_inventory() {
  phase_ = Phase::kSaving;
  Pledges& pledges = context_.book.pledges;
  Inventory own{.copies_era = pledges.copies_era,
                .remarks = Remarks{directory().era, pledges.inventory_era(), has_sound_records_}};
  for (ShardId shard = 0; shard < kShards; ++shard) {
    own.records[shard] = shards_[shard]->replica().pledge().record;
    own.holdings[shard] = shards_[shard]->replica().holding();
  }
  pledges.inventory = std::move(own);
  context_.book.save(lifetime_.guard([this] {
    phase_ = Phase::kComparing;
    context_.on_news();
  }));
}

const Inventory* Succession::inventory_of(MemberId survivor) const {
  const auto address_of = [](const std::optional<Inventory>& inventory) { return inventory ? &*inventory : nullptr; };
  if (survivor == context_.self) return address_of(context_.book.pledges.inventory);
  const auto other = context_.others.find(survivor);
  if (other == context_.others.end() || other->second.said.directory.era != directory().era) return nullptr;
  return address_of(other->second.said.inventory);
}

bool Succession::is_long_over() const {
  return std::ranges::any_of(context_.others, [&](const auto& other) {
    return std::ranges::all_of(other.second.said.shards,
                               [&](const Stance& stance) { return stance.record.term.number > directory().era; });
  });
}

std::optional<Inventory> inventory_to_show(const MemberContext& context) {
  const Pledges& pledges = context.book.pledges;
  const auto may_need_it = [&](const Life& survivor) {
    const auto other = context.others.find(survivor.member);
    if (other == context.others.end()) return false;
    return other->second.said.directory.era != pledges.directory.era || !other->second.said.has_caught_up;
  };
  const bool is_shown =
      pledges.inventory_era() == pledges.directory.era && std::ranges::any_of(pledges.directory.survivors, may_need_it);
  return is_shown ? pledges.inventory : std::nullopt;
}

void Succession::compare() {
  std::map<MemberId, Inventory> inventories;
  for (const Life& survivor : directory().survivors) {
    const Inventory* inventory = inventory_of(survivor.member);
    if (inventory == nullptr) {
      waits_for_ = waiting_for(survivor.member);
      if (is_long_over()) done_();
      return;
    }
    inventories[survivor.member] = *inventory;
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
    } else if (copy != nullptr && inheritance.record.owner == context_.self && inheritance.is_damaged) {
      cut_out_damage(shard);
    } else if (copy != nullptr && inheritance.record.owner == context_.self && inheritance.is_unproven) {
      prove(shard);
    } else {
      on_shard_done();
    }
  }
}

void Succession::prove(ShardId shard) {
  verify_despite_shortages(context_, shard, shards_[shard]->replica().copy()->folder(), {},
                           lifetime_.guard([this, shard](const Status& sound) {
                             if (sound) return on_shard_done();
                             context_.host.on_event("copy_failed", shard, sound.error().message);
                             set_aside(shard);
                           }));
}

void Succession::set_aside(ShardId shard) {
  Replica& replica = shards_[shard]->replica();
  persist(
      std::bind_front(&Host::keep_leftovers, &context_.host, replica.copy()->folder(), replica.holding().is_whole()),
      [this, &replica] {
        replica.release();
        on_shard_done();
      });
}

void Succession::cut_out_damage(ShardId shard) {
  Copy& copy = *shards_[shard]->replica().copy();
  copy.forget_tenures();
  persist(std::bind_front(&Host::keep_leftovers, &context_.host, copy.folder(), true), [this, &copy] {
    persist(std::bind_front(&Host::drop_flaws, &context_.host, copy.folder()), [this, &copy] {
      copy.is_damaged = false;
      on_shard_done();
    });
  });
}

void Succession::persist(const std::function<void(std::function<void(Status)>)>& attempt, const Task& then) {
  attempt(lifetime_.guard([=, this](const Status& outcome) {
    if (outcome) return then();
    waits_for_ = "its batches from before the takeover to be set aside, which failed: " + outcome.error().message;
    context_.host.on_event("leftovers_failed", std::nullopt, outcome.error().message);
    context_.runtime.schedule(context_.now() + kRetryInterval, lifetime_.guard([=, this] { persist(attempt, then); }));
  }));
}

void Succession::stamp() {
  phase_ = Phase::kStamping;
  shards_left_ = kShards;
  for (ShardId shard = 0; shard < kShards; ++shard)
    shards_[shard]->replica().pledge().record = inheritances_[shard].record;
  for (ShardId shard = 0; shard < kShards; ++shard) {
    Replica& replica = shards_[shard]->replica();
    // An empty copy in place of one that went missing in a restart would replace the other survivors'.
    const bool is_missing = replica.copy() == nullptr && !inheritances_[shard].is_unproven;
    if (replica.pledge().record.owner != context_.self || is_missing) {
      on_shard_done();
      continue;
    }
    if (replica.copy() == nullptr) replica.start_empty();
    replica.stamp(replica.pledge().record.term, false, lifetime_.guard([this] { on_shard_done(); }));
  }
}

void Succession::on_shard_done() {
  if (--shards_left_ > 0) return;
  if (part_ == Part::kSurvivor && phase_ == Phase::kSorting) return stamp();
  context_.book.pledges.copies_era = directory().era;
  done_();
}

}  // namespace relaymesh::group
