#include "gateway/shard_stores.h"

#include "custody/loaded_store.h"
#include "custody/named_era.h"

namespace relaymesh::gateway {

std::optional<NodeId> other_end(const network::Session& session, NodeId bank) {
  if (session.from != bank && session.to != bank) return std::nullopt;
  return session.from == bank ? session.to : session.from;
}

ShardStores::ShardStores(Gateway& gateway, std::shared_ptr<custody::Budgets> budgets, Owner owner)
    : gateway_(gateway),
      owner_(std::move(owner)),
      commons_(
          custody::make_commons(std::move(budgets), std::bind_front(&io::EventLoop::post, &gateway.loop()), [this] {
            summarise();
            owner_.ask_for_room();
          })) {
  while (shards_.size() < group::kShards) shards_.emplace_back(*this);
  gateway_.on_map = [this] { apply_map(); };
}

void ShardStores::Shard::offload(Work kind, Task job, Task done) {
  if (kind == Work::kCompute) return loop.offload(kind, std::move(job), std::move(done));
  awaited_jobs[++stores.last_job_] = std::move(done);
  stores.owner_.on_job(opening, stores.last_job_, kind, std::move(job),
                       custody ? encode(custody->briefing()) : Bytes());
}

void ShardStores::end_job(group::ShardId shard, uint64_t number) {
  if (const auto awaited = shards_[shard].awaited_jobs.extract(number)) awaited.mapped()();
}

void ShardStores::open(Opening opening, store::DiskPtr disk, custody::Options options, custody::Briefing briefing,
                       std::function<void(Status)> done) {
  Shard& shard = shards_[opening.shard];
  shard.opening = opening;
  options.commons = commons_;
  options.label_format = gateway_.ties().common_store_format;
  const custody::Loader loader(shard, gateway_.name_of(gateway_.self()), options);
  const auto loaded = std::make_shared<Result<custody::LoadedStore>>(fail("it has not been read"));
  shard.offload(
      Work::kDisk, [loaded, loader, disk = std::move(disk)] { *loaded = loader.load(disk); },
      [this, &shard, loaded, options = std::move(options), briefing = std::move(briefing), done = std::move(done)] {
        if (!*loaded) return done(tl::unexpected(loaded->error()));
        shard.custody = custody::open_loaded(shard, std::move(**loaded), map_for(shard.opening.shard),
                                             gateway_.charter().credentials, options);
        shard.custody->take_briefing(briefing);
        gateway_.watch(*shard.custody);
        if (shard.holds > 0) shard.custody->hold_space([] {});
        summarise();
        done({});
      });
}

void ShardStores::serve(group::ShardId shard) { gateway_.stores().set(shard, shards_[shard].custody.get()); }

void ShardStores::close(group::ShardId shard) {
  gateway_.stores().set(shard, nullptr);
  shards_[shard].custody.reset();
  shards_[shard].fencing_era.reset();
  std::exchange(shards_[shard].awaited_jobs, {});
  summarise();
}

network::MapPtr ShardStores::map_for(group::ShardId shard) const {
  const network::Map& whole = gateway_.map();
  std::vector<network::Session> sessions;
  for (const network::Session& session : whole.network.sessions()) {
    const std::optional<NodeId> peer = other_end(session, gateway_.self());
    if (peer && group::shard_of(*peer) == shard) sessions.push_back(session);
  }
  // A custody needs no links, which are most of a map.
  return std::make_shared<network::Map>(network::Map{.version = whole.version,
                                                     .network = {whole.network.nodes(), {}, std::move(sessions)},
                                                     .enrolments = whole.enrolments,
                                                     .mesh = whole.mesh,
                                                     .signed_at = whole.signed_at,
                                                     .wire_version = whole.wire_version,
                                                     .tombstones = whole.tombstones});
}

void ShardStores::apply_map() {
  for (const Shard& shard : shards_) {
    if (shard.custody) shard.custody->set_map(map_for(shard.opening.shard), gateway_.charter().credentials);
  }
}

void ShardStores::set_grant(group::ShardId shard, const store::Grant& grant) {
  if (shards_[shard].custody) shards_[shard].custody->set_grant(grant);
}

void ShardStores::hold_space(group::ShardId shard) {
  ++shards_[shard].holds;
  if (shards_[shard].custody) shards_[shard].custody->hold_space([] {});
}

void ShardStores::release_space(group::ShardId shard) {
  if (--shards_[shard].holds == 0 && shards_[shard].custody) shards_[shard].custody->release_space();
}

void ShardStores::summarise() {
  WorkerSummary summary{custody::room_use(*commons_)};
  for (Shard& shard : shards_) {
    if (shard.custody) summary.shards.push_back(summary_of(shard));
  }
  owner_.on_summary(std::move(summary));
}

ShardSummary ShardStores::summary_of(Shard& shard) {
  const custody::Custody& custody = *shard.custody;
  const bool is_served = gateway_.stores().served()[shard.opening.shard] && gateway_.has_endpoint();
  if (is_served && shard.now() >= shard.next_look_for_fences) {
    shard.next_look_for_fences = shard.now() + 1s;
    shard.fencing_era = fencing_era(custody);
  }
  const std::optional<std::string> failure = custody.disk_stats().failure;
  return {.opening = shard.opening,
          .briefing = encode(custody.briefing()),
          .has_cut_off_peer = is_served && has_cut_off_peer(custody),
          .fencing_era = shard.fencing_era,
          .store_format = custody.label_format(),
          .batch_bytes = custody.batch_bytes(),
          .yield = custody.yield(),
          .condition = failure ? fail("{}", *failure) : Status()};
}

bool ShardStores::has_cut_off_peer(const custody::Custody& custody) const {
  return std::ranges::any_of(custody.outbox_peers(), [this](NodeId to) {
    return gateway_.sends_to(to) && (gateway_.endpoint().state(to) == protocol::SessionState::kInfeasible ||
                                     gateway_.session(to).checking_routes);
  });
}

std::optional<uint64_t> ShardStores::fencing_era(const custody::Custody& custody) const {
  const std::string cause = custody::fenced_cause(gateway_.name_of(gateway_.self()));
  std::optional<uint64_t> latest;
  const auto heed = [&](std::string_view problem) {
    if (problem.ends_with(cause)) latest = std::max(latest.value_or(0), custody::era_named_in(problem));
  };
  for (const NodeId to : custody.outbox_peers()) {
    // A session with several channels tells their outboxes of a refusal. Any other keeps the cause.
    heed(custody.outbox_stats(to).problem);
    heed(gateway_.session(to).aborts.last_cause);
  }
  for (const NodeId from : custody.inbox_peers()) heed(custody.inbox_stats(from).problem);
  return latest;
}

}  // namespace relaymesh::gateway
