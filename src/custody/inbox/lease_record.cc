#include "custody/inbox/lease_record.h"

#include "custody/types.h"

namespace relaymesh::custody {
namespace {

constexpr size_t kAliasBytes = 16;

}  // namespace

std::string alias_of(std::string_view collector) {
  const crypto::Digest digest = crypto::sha256(as_bytes(collector));
  return '\0' + std::string(as_text(ByteView(digest).first(kAliasBytes - 1)));
}

void CollectorTurn::write(Writer& out) const {
  out.varint(number).text(alias).varint(others.through).varint(others.stamp);
}

CollectorTurn CollectorTurn::read(Reader& in) {
  return {in.varint(kMaxSeq), std::string(in.text(kAliasBytes)), {in.varint(kMaxSeq), in.varint(kMostStamp)}};
}

Reach HandedOver::by_others_than(std::string_view collector) const {
  return collector == by ? by_earlier : Reach{std::max({by_earlier.through, claimed.through, presumed}), stamp};
}

void HandedOver::add(const std::string& collector, Reach claim, uint64_t presumed_through, uint64_t new_stamp) {
  if (claim.through == 0 && presumed_through == 0) return;
  if (collector != by) *this = {.by = collector, .by_earlier = by_others_than(collector)};
  // A collector with a position hands over in order, so its claim covers all that it did before.
  presumed = std::max(presumed_through, claim.through > 0 ? 0 : presumed);
  claimed = {std::max(claimed.through, claim.through), claim.stamp};
  stamp = new_stamp;
}

void LeaseRecord::write(Writer& out) const {
  out.varint(number).text(collector).varint(term.count()).varint(makes_claims ? 1 : 0);
  out.text(handed.by).varint(handed.claimed.through).varint(handed.presumed).varint(handed.by_earlier.through);
  out.varint(handed.claimed.stamp).varint(handed.stamp).varint(handed.by_earlier.stamp);
  out.varint(claimed.through).varint(claimed.stamp).varint(lost_through);
  if (turn.number == 0) return;
  turn.write(out);
  out.varint(turn_runs ? 1 : 0).varint(kept_turn).varint(awaited_turn);
}

LeaseRecord LeaseRecord::read(Reader& in) {
  LeaseRecord lease{.number = in.varint(kMaxSeq),
                    .collector = std::string(in.text(kMaxCollectorNameBytes)),
                    .term = Duration(in.varint(kLongestLeaseTerm.count())),
                    .makes_claims = in.varint(1) == 1,
                    .handed = {.by = std::string(in.text(kMaxCollectorNameBytes)),
                               .claimed = {in.varint(kMaxSeq)},
                               .presumed = in.varint(kMaxSeq),
                               .stamp = 1,
                               .by_earlier = {in.varint(kMaxSeq), 1}}};
  for (uint64_t* field : {&lease.handed.claimed.stamp, &lease.handed.stamp, &lease.handed.by_earlier.stamp,
                          &lease.claimed.through, &lease.claimed.stamp, &lease.lost_through}) {
    if (in.remaining() > 0) *field = in.varint(kMaxSeq);
  }
  if (in.remaining() == 0) return lease;
  lease.turn = CollectorTurn::read(in);
  lease.turn_runs = in.varint(1) == 1;
  lease.kept_turn = in.varint();
  lease.awaited_turn = in.varint();
  return lease;
}

}  // namespace relaymesh::custody
