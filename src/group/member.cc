#include "group/member.h"

#include <list>
#include <utility>

#include "base/too_old.h"
#include "group/election/balance.h"
#include "group/election/catch_up.h"
#include "group/election/change.h"
#include "group/election/clocks.h"
#include "group/election/dead_ends.h"
#include "group/election/health.h"
#include "group/election/lag.h"
#include "group/election/placement.h"
#include "group/election/slowness.h"
#include "group/election/stalls.h"
#include "group/election/takeover.h"
#include "group/room/gauge.h"
#include "group/scrubber.h"
#include "group/shard.h"
#include "group/site_report.h"
#include "group/succession.h"

namespace relaymesh::group {
namespace {

/// Shards are moved to even the load only once every member has heard every other for this long.
constexpr Duration kCalmAfter = 2s;
constexpr Duration kLongestDrain = 3s;
/// With each tick, a gap counts for this part less. So it halves in about 2 s.
constexpr int kGapFading = 30;
/// Later, its disk has bounded what the peers may send, and no peer's word should cost the group a copy.
constexpr Duration kNewcomerFor = 1h;
constexpr uint64_t kRoomForPledges = 64 << 10;
constexpr uint64_t kFirstCopy = 1;

/// A disk that 0.3.1 wrote may have the identity of any group that called it, with the terms of its own.
bool is_older_than_its_identity(const Heartbeat& said, const Directory& own) {
  const uint64_t first_term = std::max(own.first_term(), said.directory.first_term());
  const auto is_older = [&](const Term& term) { return term != Term{} && term.number < first_term; };
  return std::ranges::any_of(said.shards, [&](const Stance& stance) {
    return is_older(stance.record.term) || is_older(stance.holding.stamp);
  });
}

bool asks_anew(const Heartbeat& before, const Heartbeat& said) {
  return said.room.use.asked > 0 &&
         (said.room.use.asked != before.room.use.asked || said.room.use.taken != before.room.use.taken);
}

std::string stranger_problem(MemberId member) {
  return fmt::format(
      "member {} is of another group than this one. Keep the group that `relaymesh group create` made last: stop all "
      "members of the other, and empty their data_dir",
      member);
}

class MemberCore final : public Member {
 public:
  MemberCore(Runtime& runtime, const std::shared_ptr<Gauge>& disk, Pledges pledges, Network& network, Register& shared,
             Host& host, Origin origin)
      : disk_(disk),
        newcomer_until_(runtime.now() + (pledges.is_empty() ? kNewcomerFor : Duration())),
        watch_(runtime, disk, pledges.has_given_up_its_copies()),
        context_(
            watch_, disk, std::move(pledges), network, shared, host,
            [this](const Error& error) { context_.post([this, error] { fail_for_good(error); }); },
            [this] { news_timer_.set_within(0ms); }),
        boot_(runtime.random().next()),
        tick_timer_(runtime, [this] { tick(); }),
        news_timer_(runtime, [this] { review_and_tell(); }),
        review_timer_(runtime, [this] { review(); }) {
    context_.as_of = runtime.now();
    context_.has_just_founded = origin == Origin::kJustFounded;
    if (context_.has_just_founded) take_part();
    for (ShardId shard = 0; shard < kShards; ++shard) shards_.push_back(std::make_unique<Shard>(context_, shard));
    follow_directory();
    if (const Pledges& own = context_.book.pledges;
        own.survived_era == own.directory.era && own.copies_era < own.survived_era)
      enter_era(Succession::Part::kSurvivor, [this] { state_ = State::kCatchingUp; });
    tick_timer_.set_after(0ms);
  }

  void on_message(MemberId from, const Buffer& bytes) override {
    std::optional<Message> message = parse_message(bytes);
    if (!message || from == context_.self) return;
    auto* heartbeat = std::get_if<Heartbeat>(&*message);
    if (heartbeat != nullptr) note_group_of(from, *heartbeat);
    if (heartbeat != nullptr) note_release_of(from, *heartbeat);
    if (strangers_.contains(from) || too_old_.contains(from)) return;
    if (heartbeat != nullptr) return on_heartbeat(from, std::move(*heartbeat));
    // A refusal would tell it of terms that it must not follow.
    if ((context_.others.contains(from) ? context_.others.at(from).said.directory.era : 0) != directory().era) return;
    // One that was taken for dead is back only with a heartbeat, since what is known of its copies is out of date.
    if (context_.heard(from) != nullptr) hear(context_.others.at(from));
    if (auto* need = std::get_if<Need>(&*message)) {
      const Copy* copy = shards_[need->topic.shard]->replica().copy();
      return Repair::answer(context_, copy, from, std::move(*need));
    }
    if (auto* spares = std::get_if<Spares>(&*message); spares != nullptr && state_ == State::kEnteringEra)
      return succession_->on_spares(from, std::move(*spares));
    if (state_ != State::kTakingPart) return;
    const ShardId shard = std::visit(
        []<typename Kind>(const Kind& kind) -> ShardId {
          if constexpr (!std::is_same_v<Kind, Heartbeat>) return kind.topic.shard;
          return 0;
        },
        *message);
    shards_[shard]->on_message(from, std::move(*message));
  }

  void on_hung_up(MemberId member) override {
    if (context_.others.contains(member)) context_.others.at(member).has_hung_up = true;
    too_old_.erase(member);
    context_.on_news();
  }

  void set_weights(const std::array<double, kShards>& weights) override {
    weights_ = weights;
    placement_ = place_shards(directory().keepers(), weights_, context_.sites);
  }

  void set_reach(uint64_t relays) override { reach_ = relays; }

  void set_silent_relays(std::vector<NodeId> relays) override { dead_ends_.set_silent_relays(std::move(relays)); }

  void ask_for_room() override { context_.on_news(); }

  void set_map_version(uint64_t version) override {
    if (std::exchange(map_version_, version) != version) context_.on_news();
  }

  void drain(Task done) override {
    context_.is_draining = true;
    drained_ = {context_.now() + kLongestDrain, std::move(done)};
    context_.on_news();
  }

  void change_member(Listing wanted, std::function<void(Status)> done) override {
    // The register's list may be an earlier group's, which an empty member could not tell.
    if (!knows_its_group())
      return context_.post([done] { done(fail("this member has not yet heard from its group. Ask another member")); });
    const auto change = changes_.emplace(changes_.end());
    const auto end = [this, change, done](Status outcome) {
      changes_.erase(change);
      done(std::move(outcome));
    };
    change->emplace(context_, std::move(wanted),
                    Change::Hooks{[this] { return census(); }, std::bind_front(&MemberCore::adopt, this), end});
  }

  void take_over(const Members& stopped, std::function<void(Status)> done) override {
    const Result<Directory> next = knows_its_group() && state_ != State::kFailed
                                       ? taken_over(directory(), census(), context_.self, stopped, clocks_.median())
                                       : fail("this member has no sound disk of the group's. Ask another");
    if (!next) return context_.post([done, refusal = next.error()] { done(tl::unexpected(refusal)); });
    adopt(*next);
    context_.book.save([done] { done({}); });
  }

  [[nodiscard]] const Directory& directory() const override { return context_.book.pledges.directory; }

  [[nodiscard]] std::optional<MemberId> owner(ShardId shard) const override {
    const std::optional<MemberId> owner = state_ == State::kTakingPart ? shards_[shard]->owner() : heard_owner(shard);
    // No request would reach one that is heard, but does not hear this member.
    return owner && (*owner == context_.self || context_.is_in_touch(*owner)) ? owner : std::nullopt;
  }
  [[nodiscard]] bool serves_in_touch(ShardId shard) const override { return shards_[shard]->serves_in_touch(); }
  void confirm_owner(ShardId shard, std::function<void(bool)> done) override {
    shards_[shard]->confirm_owner(std::move(done));
  }

  [[nodiscard]] bool is_outreached(ShardId shard) const override {
    return reaches_fewer() || dead_ends_.has_another_to_try(shard);
  }

  [[nodiscard]] uint64_t store_format_of(MemberId member) const override {
    if (const auto other = context_.others.find(member); other != context_.others.end())
      return other->second.said.store_format;
    // One that a founder has never heard has no copy yet, and `keeps_out` holds it to what the stores need by then.
    if (member == context_.self || context_.has_just_founded) return context_.host.newest_store_format();
    return context_.book.pledges.store_format;
  }

  [[nodiscard]] uint64_t common_store_format() const override {
    uint64_t format = context_.listed.empty() ? 0 : context_.host.newest_store_format();
    for (const MemberId member : context_.listed) format = std::min(format, store_format_of(member));
    return format;
  }

  [[nodiscard]] bool has_newest_map() const override {
    return state_ != State::kCatchingUp && hears_majority() &&
           std::ranges::none_of(context_.others,
                                [&](const auto& other) { return other.second.said.map_version > map_version_; });
  }

  [[nodiscard]] bool hears_majority() const override {
    return std::ranges::any_of(context_.book.pledges.shards, [&](const Pledge& pledge) {
      return is_majority(pledge.record.roster,
                         [&](MemberId member) { return member == context_.self || context_.heard(member) != nullptr; });
    });
  }

  [[nodiscard]] bool knows_its_group() const override {
    return !directory().listings.empty() && (strangers_.empty() || hears_majority());
  }

  [[nodiscard]] GroupReport report() const override {
    GroupReport report{context_.self, waits_for_, context_.shared.condition().problem};
    for (const Listing& listing : directory().listings) {
      if (listing.is_removed && !listing.is_left_behind && !has_a_vote(listing.member)) continue;
      const bool is_self = listing.member == context_.self;
      const Heartbeat* said = context_.heard(listing.member);
      const uint64_t heard_boot = said != nullptr ? said->boot : 0;
      (listing.is_left_behind ? report.left_behind : report.members)
          .push_back({listing.member, listing.is_removed && !listing.is_left_behind ? "" : listing.address,
                      is_self || said != nullptr,
                      is_self ? state_ == State::kTakingPart : context_.takes_part(listing.member),
                      said != nullptr && said->map_version < map_version_, is_self ? boot_ : heard_boot,
                      problem_of(listing.member), listing.site, listing.is_witness,
                      is_self ? context_.host.has_leftovers() : said != nullptr && said->has_leftovers,
                      context_.health_of(listing.member).has_failed});
    }
    for (ShardId shard = 0; shard < kShards; ++shard) {
      report.shards[shard] = shards_[shard]->report();
      report.shards[shard].wanted_copies = std::max(kCopies, context_.sites.copy_keepers(placement_[shard]).size());
      if (state_ != State::kTakingPart && !report.shards[shard].is_served) {
        report.shards[shard].problem = "this member waits for " + waits_for_;
      }
    }
    report.terms_begun = context_.terms_begun;
    if (directory().has_sites()) report_sites(context_, census(), report);
    return report;
  }

 private:
  enum class State : uint8_t { kCatchingUp, kEnteringEra, kSavingWhatItHeard, kTakingPart, kFailed };

  [[nodiscard]] std::string problem_of(MemberId member) const {
    return too_old_.contains(member) ? fmt::format("it {}", kTooOld) : describe(context_.health_of(member));
  }

  /// One that takes no part can still pass requests on.
  [[nodiscard]] std::optional<MemberId> heard_owner(ShardId shard) const {
    for (const auto& [member, other] : context_.others) {
      if (context_.takes_part(member) && other.said.shards[shard].is_open) return member;
    }
    return std::nullopt;
  }

  [[nodiscard]] Census census() const {
    Census census{.present = {{context_.self, heartbeat()}}, .weights = weights_, .too_old = too_old_};
    for (const auto& [member, other] : context_.others) {
      if (context_.heard(member) != nullptr) census.present.emplace(member, other.said);
    }
    for (ShardId shard = 0; shard < kShards; ++shard) census.batch_bytes[shard] = shards_[shard]->last_batch_bytes();
    return census;
  }

  void adopt(const Directory& heard) {
    if (directory().is_of_another_group(heard)) return;
    Directory both = merged(directory(), heard);
    if (both == directory()) return;
    const bool is_new_era = both.era > directory().era;
    context_.book.pledges.directory = std::move(both);
    if (is_new_era) leave_old_era();
    context_.book.save();
    follow_directory();
  }

  void leave_old_era() {
    for (auto& [member, other] : context_.others) other.has_hung_up = true;
    if (state_ == State::kFailed) return;
    for (Pledge& pledge : context_.book.pledges.shards) pledge.promise = std::max(pledge.promise, {directory().era});
    for (const auto& shard : shards_) shard->stop();
    succession_.reset();
    saving_.renew();
    state_ = State::kCatchingUp;
    const bool has_survived = std::ranges::count(directory().survivors, Life{context_.self, boot_}) > 0;
    context_.host.on_event("taken_over", std::nullopt, has_survived ? "with this member" : "without this member");
    if (!has_survived) return;
    context_.book.pledges.survived_era = directory().era;
    enter_era(Succession::Part::kSurvivor, [this] {
      state_ = State::kCatchingUp;
      if (context_.book.pledges.copies_era == directory().era) save_and_take_part();
    });
  }

  void enter_era(Succession::Part part, Task done) {
    state_ = State::kEnteringEra;
    succession_ = std::make_unique<Succession>(context_, shards_, part, std::move(done));
  }

  void follow_directory() {
    context_.listed = directory().members();
    context_.sites = Sites(directory());
    set_weights(weights_);
    context_.on_news();
  }

  [[nodiscard]] bool has_a_vote(MemberId member) const {
    return std::ranges::any_of(context_.book.pledges.shards, [&](const Pledge& pledge) {
      return pledge.record.roster.contains(member) || pledge.record.former.contains(member);
    });
  }

  /// A removed member is called for as long as it has a vote, or runs, so that it too hears that it may stop.
  void keep_connections() {
    std::vector<Listing> reachable = directory().listings;
    std::erase_if(reachable, [&](const Listing& listing) {
      return listing.is_removed && !listing.is_left_behind && context_.heard(listing.member) == nullptr &&
             !has_a_vote(listing.member);
    });
    for (const std::optional<Change>& change : changes_) {
      const std::optional<Listing> newcomer = change ? change->newcomer() : std::nullopt;
      if (newcomer && std::ranges::count(reachable, newcomer->member, &Listing::member) == 0)
        reachable.push_back(*newcomer);
    }
    if (std::exchange(reachable_, reachable) == reachable) return;
    std::erase_if(reachable, [&](const Listing& listing) { return listing.member == context_.self; });
    context_.network.set_members(reachable);
  }

  void hear(Acquaintance& other) {
    const Instant now = context_.now();
    const Duration gap = now - std::exchange(other.heard, now);
    // A longer one was an outage, which says nothing of how busy it is.
    if (!other.has_hung_up && gap < 2 * kMostPatience) other.longest_gap = std::max(other.longest_gap, gap);
  }

  /// Otherwise the group with the higher terms would replace the other's copies.
  void note_group_of(MemberId member, const Heartbeat& said) {
    if (!directory().is_of_another_group(said.directory) && !is_older_than_its_identity(said, directory()))
      return void(strangers_.erase(member));
    if (!strangers_.insert(member).second) return;
    context_.host.on_event("member_call_failed", std::nullopt, stranger_problem(member));
  }

  /// It has yet to join, and would count as a copy of a store that its release cannot open. It is not told that it is
  /// heard, so it never catches up (rule 5).
  [[nodiscard]] bool keeps_out(const Heartbeat& said) const {
    return said.store_format < context_.book.pledges.store_format && said.shards.front().record.term == Term{};
  }

  /// A member that is too old is not heard at all, and so counts as absent.
  void note_release_of(MemberId member, const Heartbeat& said) {
    said.is_too_old ? void(too_old_.insert(member)) : void(too_old_.erase(member));
    if (!said.is_too_old && said.store_format >= context_.book.pledges.store_format)
      return void(told_to_upgrade_.erase(member));
    if (!told_to_upgrade_.insert(member).second) return;
    context_.host.on_event(
        "member_call_failed", std::nullopt,
        said.is_too_old
            ? too_old_problem(member)
            : fmt::format("member {} runs a release that cannot read this group's stores. Upgrade it", member));
  }

  void log_sites() {
    for (const SiteReport& site : site_states(context_)) {
      if (site.state == SiteState::kUp && lost_sites_.erase(site.name) > 0)
        context_.host.on_event("site_caught_up", std::nullopt, site.name);
      if (site.state != SiteState::kUp && lost_sites_.insert(site.name).second)
        context_.host.on_event("site_lost", std::nullopt, site.name);
    }
  }

  void on_heartbeat(MemberId from, Heartbeat heartbeat) {
    if (heartbeat.directory.era < directory().era) return;
    adopt(heartbeat.directory);
    const bool is_new = context_.heard(from) == nullptr || context_.heard(from)->boot != heartbeat.boot;
    Acquaintance& other = context_.others.try_emplace(from, Acquaintance{.heard = context_.now()}).first->second;
    hear(other);
    if (other.said.health != heartbeat.health) unsettled_ = context_.now();
    if (other.said.has_caught_up && !is_new && other.said.health == Health{} && heartbeat.health.is_full) {
      context_.filled_at[from] = context_.now();
      watch_.measure_space_now();
    }
    const bool is_asking = asks_anew(other.said, heartbeat);
    dead_ends_.hear(from, heartbeat);
    balancer_.hear(heartbeat.balance);
    if (heartbeat.clock) clocks_.hear(from, *heartbeat.clock);
    other.said = std::move(heartbeat);
    other.has_hung_up = other.is_given_up = false;
    if (state_ == State::kTakingPart) {
      for (ShardId shard = 0; shard < kShards; ++shard) shards_[shard]->learn(other.said.shards[shard].record);
    }
    // One review serves all the heartbeats of a turn. It also measures how late the loop runs, which a review between
    // any two heartbeats would hide.
    (is_new || is_asking ? news_timer_ : review_timer_).set_within(0ms);
  }

  void tick() {
    for (auto& [member, other] : context_.others) other.longest_gap -= other.longest_gap / kGapFading;
    tick_timer_.set_after(kHeartbeatInterval);
    watch_.set_linked(state_ != State::kTakingPart || !reaches_fewer());
    watch_.set_batch_bytes(batch_bytes());
    if (context_.now() < newcomer_until_ && steward_.is_too_small(disk_->size_bytes())) watch_.count_as_full();
    judge_health();
    context_.is_stranded = context_.health.goes_last && another_reaches_over(2 * reach_);
    if (state_ == State::kTakingPart) {
      for (const auto& shard : shards_) shard->tick();
      dead_ends_.review_offers(reach_);
      for (ShardId shard = 0; shard < kShards; ++shard) dead_ends_.tick(shard, shards_[shard]->owner());
      if (directory().has_sites()) log_sites();
      balancer_.tick(context_, stances(), placement_, is_calm());
    }
    review_and_tell();
  }

  void judge_health() {
    const bool loads_another = std::ranges::any_of(shards_, &Shard::loads_second_holder);
    const Slowness slowness =
        state_ == State::kTakingPart ? slowness_.judge(watch_.oldest_job(), loads_another) : Slowness::kNone;
    context_.is_only_busy = slowness_.is_only_busy();
    watch_.set_pace(context_.book.finished_save_time(), context_.is_only_busy);
    note_health(watch_.health(slowness));
    if (const Members faltering = slowness_.faltering(); std::exchange(context_.faltering, faltering) != faltering)
      unsettled_ = context_.now();
  }

  [[nodiscard]] bool reaches_fewer() const {
    return !context_.sites.is_witness(context_.self) && another_reaches_over(reach_);
  }

  [[nodiscard]] bool another_reaches_over(uint64_t relays) const {
    return std::ranges::any_of(context_.others, [&](const auto& other) {
      return context_.is_staying(other.first) && other.second.said.reach > relays;
    });
  }

  [[nodiscard]] std::optional<HealthWatch::Batches> batch_bytes() const {
    HealthWatch::Batches sum;
    for (ShardId shard = 0; shard < kShards; ++shard) {
      const std::optional<uint64_t> bytes = shards_[shard]->batch_bytes();
      if (!bytes) return std::nullopt;
      if (shards_[shard]->stance().holding.exists) {
        sum.held += *bytes;
      } else if (std::ranges::count(context_.sites.copy_keepers(placement_[shard]), context_.self) > 0) {
        sum.lacked += *bytes;
      }
    }
    return sum;
  }

  [[nodiscard]] Steward::Stakes stakes() const {
    Steward::Stakes stakes;
    std::ranges::transform(shards_, stakes.begin(), &Shard::stake);
    return stakes;
  }

  [[nodiscard]] std::array<Stance, kShards> stances() const {
    std::array<Stance, kShards> stances;
    std::ranges::transform(shards_, stances.begin(), &Shard::stance);
    return stances;
  }

  void note_health(Health health) {
    health.has_failed = state_ == State::kFailed;
    const Health before = std::exchange(context_.health, health);
    if (before == health) return;
    if (state_ == State::kTakingPart && before == Health{} && health.is_full)
      context_.filled_at[context_.self] = context_.now();
    // A fault that they all share reaches the members one after another, and should move nothing.
    unsettled_ = context_.now();
    if (health == Health{}) return context_.host.on_event("member_recovered", std::nullopt, "it can hold shards again");
    context_.host.on_event("member_impaired", std::nullopt, describe(health));
  }

  [[nodiscard]] Heartbeat heartbeat() const {
    Heartbeat heartbeat{boot_, {}, state_ == State::kTakingPart, context_.is_draining, directory()};
    heartbeat.health = context_.health;
    heartbeat.free_bytes = disk_->last_free_bytes();
    heartbeat.save_time = context_.book.save_time();
    heartbeat.clogged = slowness_.clogged();
    heartbeat.stall = stalls_.own();
    heartbeat.reach = reach_;
    heartbeat.map_version = map_version_;
    heartbeat.promised_bytes = steward_.news().use.unwritten;
    heartbeat.room = steward_.news();
    if (!succession_ || !succession_->is_saving_inventory()) heartbeat.inventory = inventory_to_show(context_);
    const std::optional<uint64_t> fencing_era = context_.host.fencing_era();
    heartbeat.is_fenced = fencing_era.has_value();
    heartbeat.fencing_era = fencing_era.value_or(0);
    heartbeat.clock = context_.runtime.wall_time();
    heartbeat.has_leftovers = context_.host.has_leftovers();
    for (const auto& [member, other] : context_.others) {
      if (context_.heard(member) != nullptr && !keeps_out(other.said))
        heartbeat.heard.push_back({member, other.said.boot});
    }
    heartbeat.shards = stances();
    heartbeat.balance = balancer_.balance();
    const Register::Condition shared = context_.shared.condition();
    heartbeat.contacts = {shared.problem.empty(), shared.is_whole, dead_ends_.silent_relays()};
    heartbeat.dead_ends = dead_ends_.shards();
    heartbeat.offers = dead_ends_.offers();
    heartbeat.store_format = context_.host.newest_store_format();
    return heartbeat;
  }

  void review_and_tell() {
    context_.host.look_at_stores();
    steward_.allot(disk_->last_free_bytes(), stakes());
    review();
    news_timer_.cancel();
    const Parcel parcel = encode(heartbeat());
    for (const Listing& listing : reachable_) {
      if (listing.member != context_.self) context_.network.send(listing.member, parcel);
    }
  }

  void review() {
    review_timer_.cancel();
    const Instant now = context_.now();
    // More slack must not bring back one that was taken for dead.
    for (auto& [member, other] : context_.others) other.is_given_up = context_.heard(member) == nullptr;
    // What this process did not hear while it was paused is nobody's silence.
    const Duration paused = now - std::exchange(context_.as_of, now) - kHeartbeatInterval;
    if (paused > 0s) {
      for (auto& [member, other] : context_.others) other.heard = std::min(now, other.heard + paused);
      lag_.note(paused, now);
    }
    stalls_.note_own(paused, now);
    context_.slack = std::max(lag_.slack(now), stalls_.slack(stalling(), now));
    keep_connections();
    if (state_ == State::kCatchingUp) try_to_catch_up();
    if (state_ == State::kEnteringEra) waits_for_ = succession_->advance();
    if (!is_in_full_touch() || context_.slack > 0s) unsettled_ = context_.now();
    if (state_ == State::kTakingPart) arrange_shards();
    std::array<std::optional<MemberId>, kShards> owners;
    for (ShardId shard = 0; shard < kShards; ++shard) {
      if (state_ == State::kTakingPart) shards_[shard]->review(is_calm());
      owners[shard] = owner(shard);
    }
    steward_.tell_stores(stakes());
    if (std::exchange(owners_, owners) != owners) context_.host.on_owners_changed();
    context_.host.on_reviewed();
    if (drained_ && (context_.now() > drained_->first || std::ranges::none_of(shards_, &Shard::is_held))) {
      context_.post(std::exchange(drained_, std::nullopt)->second);
    }
  }

  /// A witness owns nothing, so its stalls say nothing of a move.
  [[nodiscard]] std::map<MemberId, Duration> stalling() const {
    std::map<MemberId, Duration> stalls;
    for (const MemberId member : context_.listed) {
      if (!context_.takes_part(member) || context_.sites.is_witness(member)) continue;
      const Duration stall = member == context_.self ? stalls_.own() : context_.heard(member)->stall;
      if (stall > 0s) stalls[member] = stall;
    }
    return stalls;
  }

  /// Every owner counts the others' shards too, since all would begin their copies at once.
  void arrange_shards() {
    for (ShardId shard = 0; shard < kShards; ++shard)
      shards_[shard]->arrange(balancer_.order_of(shard, placement_, context_), dead_ends_.passed_over(shard));
    for (auto& [member, other] : context_.others) {
      uint64_t lacked = 0;
      for (const auto& shard : shards_) lacked += shard->bytes_lacked_by(member);
      other.has_room = has_room_for_copies(other.said.free_bytes, lacked);
    }
    context_.due_in_another_site = std::ranges::count_if(shards_, &Shard::is_due_in_another_site);
  }

  /// A more even load is not worth a term that a full disk may have no room to save.
  [[nodiscard]] bool is_calm() const {
    const auto is_full = [&](MemberId member) { return context_.health_of(member).is_full; };
    return context_.now() - unsettled_ > kCalmAfter && std::ranges::none_of(context_.listed, is_full);
  }

  [[nodiscard]] bool is_in_full_touch() const {
    return state_ == State::kTakingPart && std::ranges::all_of(context_.listed, [&](MemberId member) {
             const Heartbeat* said = context_.is_prompt(member) ? context_.heard(member) : nullptr;
             return (context_.sites.is_witness(member) ? context_.is_willing(member) : context_.is_staying(member)) &&
                    (member == context_.self || (said != nullptr && said->directory == directory() &&
                                                 said->heard.size() + 1 >= context_.listed.size()));
           });
  }

  void try_to_catch_up() {
    const Status caught_up = catch_up(context_, boot_);
    if (!caught_up) {
      waits_for_ = caught_up.error().message;
      if (!strangers_.empty()) waits_for_ += ", but " + stranger_problem(*strangers_.begin());
      if (!too_old_.empty()) waits_for_ += ", but " + too_old_problem(*too_old_.begin());
      return;
    }
    if (context_.book.pledges.copies_era == directory().era) return save_and_take_part();
    enter_era(Succession::Part::kLatecomer, [this] { save_and_take_part(); });
  }

  void save_and_take_part() {
    state_ = State::kSavingWhatItHeard;
    context_.book.save(saving_.guard([this] {
      take_part();
      // The owners begin its copies as soon as they hear of that.
      watch_.set_batch_bytes(batch_bytes());
      note_health(watch_.health(Slowness::kNone));
      adopt(rejoined(directory(), context_.self));
      context_.host.on_caught_up();
      context_.on_news();
    }));
  }

  void take_part() {
    state_ = State::kTakingPart;
    waits_for_.clear();
  }

  /// The others take its shards, as after a crash.
  void fail_for_good(const Error& error) {
    if (std::exchange(state_, State::kFailed) == State::kFailed) return;
    succession_.reset();
    saving_.renew();
    waits_for_ = "a restart, since its disk has failed: " + error.message;
    context_.host.on_event("member_failed", std::nullopt, error.message);
    for (const auto& shard : shards_) shard->stop();
    context_.on_news();
  }

  std::shared_ptr<Gauge> disk_;
  Instant newcomer_until_;
  HealthWatch watch_;
  MemberContext context_;
  SlownessWatch slowness_{context_};
  uint64_t boot_;
  Steward steward_{context_, boot_};
  State state_ = State::kCatchingUp;
  std::string waits_for_ = "word from the other members";
  Instant unsettled_;
  uint64_t reach_ = 0;
  DeadEnds dead_ends_{context_};
  uint64_t map_version_ = 0;
  std::array<double, kShards> weights_{};
  Placement placement_;
  Balancer balancer_;
  Clocks clocks_{context_.runtime};
  Lag lag_;
  Stalls stalls_;
  std::vector<Listing> reachable_;
  Members strangers_;
  Members too_old_;  ///< As in `Census`.
  Members told_to_upgrade_;
  std::set<std::string> lost_sites_;
  std::array<std::optional<MemberId>, kShards> owners_;
  std::optional<std::pair<Instant, Task>> drained_;
  Timer tick_timer_;
  Timer news_timer_;
  Timer review_timer_;
  std::vector<std::unique_ptr<Shard>> shards_;
  Scrubber scrubber_{context_, shards_};
  std::list<std::optional<Change>> changes_;
  std::unique_ptr<Succession> succession_;
  Lifetime saving_;
};

/// Removes the files of copies that were not yet whole, or no longer wanted, when an earlier process ended.
Status remove_strays(store::Disk& disk, const std::vector<std::string>& names, const Pledges& pledges) {
  for (const std::string& name : names) {
    bool is_kept = !name.starts_with("shard-");
    for (ShardId shard = 0; shard < kShards; ++shard) {
      is_kept = is_kept || name.starts_with(Copy::prefix(shard, pledges.shards[shard].copy));
    }
    if (!is_kept) RM_TRY(disk.remove(name));
  }
  return {};
}

}  // namespace

Result<Directory> Member::first_directory(MemberId self, const std::vector<Listing>& listings) {
  Directory directory;
  for (const Listing& listing : listings) {
    if (directory.members().contains(listing.member)) return fail("member {} is named twice", listing.member);
    RM_ASSIGN(directory, changed(directory, listing));
    if (listing.site.empty() != listings.front().site.empty()) return fail("name the site of every member, or of none");
  }
  if (!directory.keepers().contains(self) || directory.keepers().size() < kCopies) {
    return fail("name {} members or more, and member {} among them, beside any witness", kCopies, self);
  }
  return directory;
}

store::DiskPtr Member::first_store(const store::DiskPtr& disk, ShardId shard) {
  return Copy::folder(disk, shard, kFirstCopy);
}

Status Member::found(const store::DiskPtr& disk, MemberId self, Directory directory, Random& random, WallTime now) {
  const uint64_t first_term = kLeastTermNumber + now.time_since_epoch() / 1ms;
  listing_of(directory, 0) = {0, to_hex(random.array<16>()), true, first_term};
  Pledges pledges{self, std::move(directory)};
  RM_ASSIGN(const std::vector<std::string> names, disk->list());
  if (std::ranges::count(names, kPledgesName) > 0) return fail("{} is already a member's", disk->path_of(kPledgesName));
  for (ShardId shard = 0; shard < kShards; ++shard) {
    const Term first{first_term, random.array<16>()};
    pledges.shards[shard] = {first, {first, self, 0, {self}, {self}}, first, kFirstCopy};
    RM_TRY(Copy::seal(disk, shard, kFirstCopy, 0));
  }
  RM_TRY(write_pledges(*disk, pledges));
  return {};
}

Result<std::unique_ptr<Member>> Member::open(Runtime& runtime, store::DiskPtr disk, MemberId self, Network& network,
                                             Register& shared, Host& host, Origin origin) {
  RM_ASSIGN(const std::vector<std::string> names, disk->list());
  Pledges pledges{self};
  if (std::ranges::count(names, kPledgesName) > 0) {
    RM_ASSIGN(pledges, read_pledges(*disk));
    // What a killed process left unsynced must not be acted on and then lost.
    RM_TRY(disk->sync_names());
  } else if (std::ranges::any_of(names, [](const std::string& name) { return name.starts_with("shard-"); })) {
    return fail("{} is missing. Put it back, or empty its folder so that the member catches up from the others",
                disk->path_of(kPledgesName));
  }
  if (pledges.self != self) {
    return fail("{} is member {}'s, and the settings say {}", disk->path_of(kPledgesName), pledges.self, self);
  }
  // A copy that was being mended may have taken the room that the pledges need.
  const bool has_no_room = disk->free_bytes().value_or(UINT64_MAX) < kRoomForPledges;
  for (Pledge& pledge : pledges.shards) {
    if (has_no_room && pledge.stamp == Term{}) pledge.copy = 0;
  }
  RM_TRY(remove_strays(*disk, names, pledges));
  return std::make_unique<MemberCore>(runtime, std::make_shared<Gauge>(std::move(disk)), std::move(pledges), network,
                                      shared, host, origin);
}

}  // namespace relaymesh::group
