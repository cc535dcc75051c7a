#include "custody/inbox/lease_record.h"

#include "custody/types.h"

namespace relaymesh::custody {

Reach HandedOver::by_others_than(std::string_view collector) const {
  return collector == by ? by_earlier : Reach{std::max({by_earlier.through, claimed.through, presumed}), stamp};
}

void HandedOver::add(const std::string& collector, Reach claim, uint64_t presumed_through, uint64_t new_stamp) {
  if (claim.through == 0 && presumed_through == 0) return;
  if (collector != by) *this = {.by = collector, .by_earlier = by_others_than(collector)};
  // A collector hands over in order, so a claim covers all that it did before.
  presumed = std::max(presumed_through, claim.through > 0 ? 0 : presumed);
  claimed = {std::max(claimed.through, claim.through), claim.stamp};
  stamp = new_stamp;
}

void LeaseRecord::write(Writer& out) const {
  out.varint(number).text(collector).varint(term.count()).varint(makes_claims ? 1 : 0);
  out.text(handed.by).varint(handed.claimed.through).varint(handed.presumed).varint(handed.by_earlier.through);
  out.varint(handed.claimed.stamp).varint(handed.stamp).varint(handed.by_earlier.stamp);
  out.varint(claimed.through).varint(claimed.stamp).varint(lost_through);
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
  return lease;
}

}  // namespace relaymesh::custody
