#include "group/shard.h"

#include <fmt/ranges.h>

#include "base/overloaded.h"

namespace relaymesh::group {

Shard::Shard(MemberContext& context, ShardId id) : context_(context), id_(id), replica_(context, id) {}

bool Shard::admit(MemberId from, const Topic& topic) {
  if (topic.term < pledge().promise) {
    context_.send(from, Refused{topic, pledge().promise});
    return false;
  }
  promise(topic.term);
  return true;
}

void Shard::promise(const Term& term) {
  if (term <= pledge().promise) return;
  pledge().promise = term;
  if (claim_) on_lost("another member has a later term");
  resign();
}

void Shard::learn(const Record& record) {
  if (record.term <= pledge().record.term) return;
  pledge().record = record;
  promise(record.term);
  last_served_ = context_.now();
  // A claim's votes and its own copy were counted for the earlier record.
  if (claim_ && claim_->term() != record.term) on_lost("it had not heard of the last term");
  if (record.owner != context_.self) resign();
  context_.book.save();
  context_.on_news();
}

void Shard::save_and_answer(MemberId to, const Topic& topic, std::function<Message()> answer) {
  context_.book.save([this, to, topic, answer = std::move(answer)] {
    if (admit(to, topic)) context_.send(to, answer());
  });
}

void Shard::on_message(MemberId from, Message message) {
  const Overloaded handle{
      [](const Heartbeat&) {},
      [](const Need&) {},
      [&](Spares& spares) { repair_ ? repair_->on_spares(from, std::move(spares)) : void(); },
      [&](const Canvass& asked) {
        if (!admit(from, asked.topic)) return;
        save_and_answer(from, asked.topic, [this, asked] { return Vote{asked.topic, pledge().record, holding()}; });
      },
      [&](const Announce& told) {
        if (!admit(from, told.topic)) return;
        learn(told.record);
        save_and_answer(from, told.topic, [topic = told.topic] { return Noted{topic}; });
      },
      [&](const Check& check) {
        if (admit(from, check.topic) && holding().is_live && holding().stamp == check.topic.term) {
          context_.send(from, Checked{check.topic, check.id});
        }
      },
      [&](Shipment& shipment) {
        if (!admit(from, shipment.topic)) return;
        if (tenure_ && tenure_->is_over()) tenure_.reset();
        // Until its own store's last jobs have ended, the copy is not free.
        if (tenure_ || repair_) return context_.send(from, Broken{shipment.topic, shipment.feed, holding()});
        replica_.on_shipment(from, std::move(shipment));
      },
      [&](const Release& release) {
        if (admit(from, release.topic) && !tenure_ && !repair_) replica_.release();
      },
      [&](const Vote& vote) { claim_ ? claim_->on_vote(from, vote) : void(); },
      [&](const Noted& noted) { claim_ ? claim_->on_noted(from, noted) : void(); },
      [&](const Applied& applied) { tenure_ ? tenure_->on_applied(from, applied) : void(); },
      [&](const Checked& checked) { tenure_ ? tenure_->on_checked(from, checked) : void(); },
      [&](const Refused& refused) { on_refused(refused); },
      [&](const Broken& broken) { on_broken(from, broken); },
  };
  std::visit(handle, message);
}

void Shard::on_refused(const Refused& refused) {
  highest_refusal_ = std::max(highest_refusal_, refused.promise.number);
  if (claim_ && claim_->term() == refused.topic.term) return on_lost("a member has promised a later term");
  // Perhaps only to a claim that failed. A new term shows whether another has taken over.
  if (tenure_ && tenure_->term() == refused.topic.term) tenure_->suspend();
}

void Shard::on_broken(MemberId from, const Broken& broken) {
  const Feed* feed = tenure_ ? tenure_->feed_of(from) : nullptr;
  if (feed == nullptr || feed->id() != broken.feed) return;
  tenure_->drop_feed(from);
  if (Acquaintance* other = context_.others.contains(from) ? &context_.others.at(from) : nullptr) {
    other->said.shards[id_].holding = broken.holding;
  }
  if (from != tenure_->second()) return;
  // Rule 4.
  tenure_->suspend();
  if (claim_ && claim_->term() == tenure_->term()) on_lost("the second holder missed a part of its copy");
}

void Shard::tick() {
  if (claim_) claim_->tick();
  if (tenure_) tenure_->tick();
  replica_.tick();
  if (uint64_t& format = context_.book.pledges.store_format; format < context_.host.newest_store_format() && tenure_ &&
                                                             tenure_->is_open() &&
                                                             format < context_.host.store_format(id_)) {
    format = context_.host.store_format(id_);
    context_.book.save();
  }
  // An owner that serves without this member stops feeding it, and knows of no copy to release until one is whole.
  const Stance* owners = stance_of(pledge().record.owner);
  const bool is_spared = owners != nullptr && owners->is_serving && !is_held() && context_.stands_aside(context_.self);
  if (is_spared && context_.health.is_full && replica_.is_being_filled()) replica_.end_feed();
}

void Shard::stop() {
  repair_.reset();
  donors_.clear();
  claim_.reset();
  yielded_.reset();
  resign();
  on_tenure_changed();
  replica_.end_feed();
}

void Shard::confirm_owner(std::function<void(bool)> done) {
  if (tenure_) return tenure_->confirm_owner(std::move(done));
  context_.post([done = std::move(done)] { done(false); });
}

Stance Shard::stance() const {
  Stance stance{pledge().promise, pledge().record, holding()};
  stance.is_claiming = claim_ && claim_->has_number();
  stance.is_copying = claim_ && claim_->is_copying();
  stance.has_yielded = yielded_ && !tenure_;
  if (!tenure_) return stance;
  stance.is_open = tenure_->is_open();
  stance.batch_bytes = stance.is_open ? context_.host.batch_bytes(id_) : 0;
  stance.is_serving = tenure_->is_serving();
  stance.copies = 1;
  for (const MemberId member : tenure_->fed()) {
    // A removed member may be stopped as soon as it has no vote.
    const bool stays = context_.listed.contains(member) || pledge().record.roster.contains(member);
    stance.copies += stays && tenure_->feed_of(member)->is_ready() ? 1 : 0;
    stance.filling_for = std::max(stance.filling_for, tenure_->feed_of(member)->filling_for());
  }
  return stance;
}

const Stance* Shard::stance_of(MemberId member) const {
  return member != context_.self && context_.takes_part(member) ? &context_.heard(member)->shards[id_] : nullptr;
}

std::optional<MemberId> Shard::owner() const {
  if (tenure_ && tenure_->is_open()) return context_.self;
  const Stance* theirs = stance_of(pledge().record.owner);
  return theirs != nullptr && theirs->is_open ? std::optional(pledge().record.owner) : std::nullopt;
}

std::optional<uint64_t> Shard::batch_bytes() const {
  const std::optional<MemberId> member = owner();
  if (!member) return std::nullopt;
  return *member == context_.self ? context_.host.batch_bytes(id_) : stance_of(*member)->batch_bytes;
}

Steward::Stake Shard::stake() const {
  Steward::Stake stake{.has_copy = holding().exists};
  if (!tenure_) return stake;
  stake.unapplied_bytes = tenure_->unapplied_bytes();
  if (!tenure_->is_open()) return stake;
  stake.disks.insert(context_.self);
  for (const MemberId member : tenure_->fed()) {
    if (!tenure_->feed_of(member)->awaits_adoption()) stake.disks.insert(member);
  }
  return stake;
}

ShardReport Shard::report() const {
  const Record& record = pledge().record;
  const Stance own = stance();
  const Stance* owners = record.owner == context_.self ? &own : stance_of(record.owner);
  if (owners != nullptr && owners->is_open && owners->is_serving)
    return {record, true, owners->copies, owners->holding.is_damaged ? "the owner's copy is damaged" : ""};

  const auto takes_part = [&](MemberId member) { return context_.takes_part(member); };
  if (!is_majority(record.roster, takes_part)) {
    return {record, false, 0, fmt::format("more than half of members {} must answer", fmt::join(record.roster, ", "))};
  }
  std::vector<MemberId> absent;
  bool has_a_copy = false;
  for (const MemberId holder : {record.owner, record.second}) {
    const Stance* theirs = holder == context_.self ? &own : stance_of(holder);
    if (holder != 0 && theirs == nullptr) absent.push_back(holder);
    if (theirs == nullptr || !theirs->holding.counts_for(record)) continue;
    has_a_copy = true;
    if (theirs->holding.is_damaged) continue;
    if (theirs->is_copying) return {record, false, 0, fmt::format("member {} is making a second copy", holder)};
    if (theirs->holding.is_live) return {record, false, 0, holder == context_.self ? problem_ : "a new term is due"};
  }
  if (!absent.empty()) {
    return {record, false, 0, fmt::format("it waits for its holders: start member {}", fmt::join(absent, " and "))};
  }
  return {record, false, 0,
          has_a_copy ? "a new term is due"
                     : "both of its holders have lost their copies. If no later disk of theirs is left, run `relaymesh "
                       "group take-over`"};
}

}  // namespace relaymesh::group
