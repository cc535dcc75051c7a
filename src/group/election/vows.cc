#include "group/election/vows.h"

namespace relaymesh::group {

VowKeeper::VowKeeper(const Pledges& pledges, ShardId shard) {
  if (const auto vow = std::ranges::find(pledges.vows, shard, &Vow::shard); vow != pledges.vows.end()) vow_ = *vow;
}

void VowKeeper::review(Context& context, ShardId shard, const Holding& holding, bool has_served) {
  const Pledge& pledge = context.book.pledges.shards[shard];
  const Record& record = pledge.record;
  const auto has_ended = [&](const Vow& vow) { return vow.shard == shard && vow.term < record.term; };
  if (std::erase_if(context.book.pledges.vows, has_ended) > 0) context.book.save();
  const MemberId other = record.other_holder(context.self);
  if (!record.is_held_by(context.self) || !context.takes_part(other)) return;
  if (vow_for(record) == nullptr) {
    // A claim that it has already made would not have kept it.
    if (!has_served || pledge.promise != record.term || !holding.is_live || holding.stamp != record.term) return;
    Members sureties;
    bool has_lost_a_site = false;
    for (const MemberId member : record.roster) {
      const bool is_across = context.sites.are_apart(context.self, member) && !context.sites.is_witness(member);
      if (is_across && context.takes_part(member)) return;
      has_lost_a_site |= is_across;
      if (member != context.self && context.takes_part(member)) sureties.insert(member);
    }
    // It must still be able to follow the other holder's failure.
    if (!has_lost_a_site || sureties.size() < 2) return;
    vow_ = {shard, record.term, std::move(sureties)};
    context.book.pledges.vows.push_back(*vow_);
    context.book.save([this, term = record.term] { vow_->is_live |= vow_->term == term; });
  }
  const Vow* theirs = vow_in(*context.heard(other), shard, record);
  if (theirs != nullptr && theirs->is_live) vow_->others_sureties = theirs->sureties;
}

const Vow* vow_in(const Heartbeat& said, ShardId shard, const Record& record) {
  const auto vow = std::ranges::find(said.vows, shard, &Vow::shard);
  return vow != said.vows.end() && vow->term == record.term ? &*vow : nullptr;
}

bool vows_rule_out_later_terms(const Context& context, const Pledges& pledges, const Members& told) {
  const auto remembers = [&](MemberId member) {
    return told.contains(member) && context.others.at(member).said.has_caught_up;
  };
  for (ShardId shard = 0; shard < kShards; ++shard) {
    const Record& record = pledges.shards[shard].record;
    if (pledges.shards[shard].promise != record.term) return false;
    for (const MemberId holder : {record.owner, record.second}) {
      if (holder == context.self) continue;
      const Vow* vow = remembers(holder) ? vow_in(context.others.at(holder).said, shard, record) : nullptr;
      if (vow == nullptr || !vow->is_live || !vow->sureties.contains(context.self)) return false;
      const Members& sureties = vow->others_sureties;
      if (record.is_held_by(context.self) && (sureties.empty() || !std::ranges::all_of(sureties, remembers)))
        return false;
    }
  }
  return true;
}

}  // namespace relaymesh::group
