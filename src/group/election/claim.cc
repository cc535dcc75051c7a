#include "group/election/claim.h"

#include "group/codec.h"

namespace relaymesh::group {

BOOST_DESCRIBE_STRUCT(Entry, (), (latest, record))

template <>
struct Extensions<Entry> {
  static constexpr uint64_t kIdentity = 1;

  static void write(Writer& out, const Entry& entry) {
    if (entry.identity) write_extension(out, kIdentity, [&](Writer& value) { value.text(*entry.identity); });
  }
  static void read(Reader& in, Entry& entry) {
    read_extensions(in, [&](uint64_t tag, Reader& value) {
      if (tag == kIdentity) entry.identity = value.text(value.remaining());
    });
  }
};

namespace {

constexpr Duration kLongestPhase = 1500ms;
constexpr Duration kCallAgainAfter = 400ms;
constexpr Duration kWaitForLastVotes = 150ms;
constexpr Duration kWaitForAnotherSite = 1s;

/// A member that has yet to hear of a takeover must not number its terms on from that one's.
std::string identity_in_register(const Directory& directory) {
  return std::string(directory.identity()) + (directory.era > 0 ? fmt::format("/{}", directory.era) : "");
}

}  // namespace

TermClaim::TermClaim(MemberContext& context, ShardId shard, Claimant& claimant, uint64_t least, bool is_planned)
    : context_(context),
      claimant_(claimant),
      topic_{shard},
      key_(key_of(shard)),
      is_planned_(is_planned),
      entered_(context.now()) {
  call_register([this, least] {
    context_.shared.get(key_, calls_.guard([this, least](const Result<Register::Value>& found) {
      if (heed(found.map([](const auto&) {}))) take_number(found.value_or(std::nullopt), least);
    }));
  });
}

void TermClaim::call_register(Task call) {
  unanswered_ = std::move(call);
  called_ = context_.now();
  unanswered_();
}

void TermClaim::enter(Phase phase) {
  phase_ = phase;
  entered_ = context_.now();
}

bool TermClaim::heed(const Status& from_register) {
  skips_register_ = !from_register;
  unanswered_ = nullptr;
  calls_.renew();
  enter(phase_);
  // The register's own patience has no slack.
  if (from_register || is_planned_ || !context_.needs_register() || context_.slack > 0s) return true;
  claimant_.on_lost(from_register.error().message);
  return false;
}

void TermClaim::take_number(Register::Value found, uint64_t least) {
  Entry entry = (found ? decode_fields<Entry>(Buffer::copy_of(*found)) : std::nullopt).value_or(Entry{});
  in_register_ = std::move(found);
  // Another group's record names copies that no member here has. An emptied register is safe.
  if (entry.identity != identity_in_register(context_.book.pledges.directory)) entry = {};
  if (entry.record.term > claimant_.pledge().record.term) return claimant_.learn(entry.record);
  entry.latest = {std::max({entry.latest.number, claimant_.pledge().promise.number, least, kLeastTermNumber}) + 1,
                  context_.runtime.random().array<16>()};
  swap_entry(entry, [this, term = entry.latest] {
    if (term < claimant_.pledge().promise) return claimant_.on_lost("another member has a later term");
    claimant_.pledge().promise = topic_.term = term;
    context_.on_news();
    context_.book.save(lifetime_.guard([this] {
      enter(Phase::kCanvassing);
      votes_[context_.self] = claimant_.holding();
      ask_the_rest();
      count_votes();
    }));
  });
}

void TermClaim::swap_entry(Entry entry, Task done) {
  if (skips_register_) return context_.post(lifetime_.guard(std::move(done)));
  entry.identity = identity_in_register(context_.book.pledges.directory);
  const Bytes value = encode_fields(entry);
  const auto on_answer = [this, value, done = std::move(done)](const Result<bool>& swapped) {
    if (!heed(swapped.map([](bool) {}))) return;
    if (!swapped.value_or(true)) return claimant_.on_lost("another member is claiming it");
    in_register_ = value;
    done();
  };
  call_register([=, this] { context_.shared.swap(key_, in_register_, value, calls_.guard(on_answer)); });
}

void TermClaim::ask_the_rest() {
  for (const auto& [member, acquaintance] : context_.others) {
    if (!context_.takes_part(member)) continue;
    if (phase_ == Phase::kCanvassing && !votes_.contains(member)) context_.send(member, Canvass{topic_});
    if (phase_ == Phase::kAnnouncing && !noted_.contains(member)) context_.send(member, Announce{topic_, record_});
  }
}

void TermClaim::on_vote(MemberId from, const Vote& vote) {
  if (phase_ != Phase::kCanvassing || vote.topic.term != topic_.term) return;
  if (vote.record.term > claimant_.pledge().record.term) return claimant_.learn(vote.record);
  votes_[from] = vote.holding;
  count_votes();
}

void TermClaim::count_votes() {
  const Record last = claimant_.pledge().record;
  if (!is_majority(last.roster, [&](MemberId member) { return votes_.contains(member); })) return;
  // A heartbeat's word on a copy is too old to go on from, so one that is left out would be made afresh.
  const auto is_due = [&](MemberId member) {
    return !votes_.contains(member) && context_.takes_part(member) && context_.is_prompt(member);
  };
  if (context_.now() - entered_ < kWaitForLastVotes && std::ranges::any_of(last.roster, is_due)) return;
  if (context_.now() - entered_ < kWaitForAnotherSite && awaits_another_site()) return;
  const Holding own = claimant_.holding();
  if (!claimant_.may_follow_record()) return claimant_.on_lost("its copy is out of date");
  const MemberId other = last.other_holder(context_.self);
  if (!own.is_live && other != 0 && !context_.is_gone(other)) {
    // This disk may be an old one.
    if (!votes_.contains(other)) return;
    const Holding& theirs = votes_.at(other);
    if (theirs.counts_for(last) && !theirs.gives_way_to(own, last) && theirs.place.position > own.place.position) {
      return claimant_.on_lost("the other holder has more");
    }
  }
  const Result<Record> record = claimant_.propose(topic_.term, votes_);
  if (!record) return claimant_.on_lost(record.error().message);
  record_ = *record;
  enter(Phase::kCopying);
}

bool TermClaim::awaits_another_site() const {
  bool awaits = false;
  for (const MemberId member : claimant_.pledge().record.roster) {
    if (!context_.works_in_another_site(member)) continue;
    if (votes_.contains(member) && votes_.at(member).is_live) return false;
    if (context_.is_slow(member) && context_.last_save_of(member) > kWaitForAnotherSite) continue;
    awaits = awaits || (!votes_.contains(member) && context_.heard(member)->shards[topic_.shard].holding.is_live);
  }
  return awaits;
}

void TermClaim::on_copied() {
  if (phase_ != Phase::kCopying) return;
  enter(Phase::kRecording);
  swap_entry({topic_.term, record_}, [this] {
    claimant_.pledge().record = record_;
    context_.book.save(lifetime_.guard([this] {
      enter(Phase::kAnnouncing);
      noted_.insert(context_.self);
      ask_the_rest();
      count_notes();
    }));
  });
}

void TermClaim::on_noted(MemberId from, const Noted& noted) {
  if (phase_ != Phase::kAnnouncing || noted.topic.term != topic_.term) return;
  noted_.insert(from);
  count_notes();
}

void TermClaim::count_notes() {
  const auto has_noted = [&](MemberId member) { return noted_.contains(member); };
  if (is_majority(record_.former, has_noted) && is_majority(record_.roster, has_noted)) claimant_.on_won();
}

Duration TermClaim::patience() const {
  Duration longest_save{};
  for (const MemberId member : claimant_.pledge().record.roster)
    longest_save = std::max(longest_save, context_.save_time_of(member));
  // A promise may wait for the write before its own.
  return kLongestPhase + 2 * longest_save + context_.slack;
}

void TermClaim::tick() {
  // etcd drops what it is asked while it has no leader.
  if (unanswered_ && context_.now() - called_ > kCallAgainAfter + context_.slack) call_register(unanswered_);
  if (unanswered_) return;
  // A whole store may take long to copy. The shard watches that feed.
  if (!is_copying() && context_.now() - entered_ > patience()) return claimant_.on_lost("too few members answered");
  ask_the_rest();
  if (phase_ == Phase::kCanvassing) count_votes();
}

}  // namespace relaymesh::group
