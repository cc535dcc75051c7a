#include "custody/inbox/lease_record.h"

#include "custody/types.h"

namespace relaymesh::custody {

uint64_t HandedOver::by_others_than(std::string_view collector) const {
  return collector == by ? by_earlier : std::max({by_earlier, claimed, presumed});
}

void HandedOver::add(const std::string& collector, uint64_t claimed_through, uint64_t presumed_through) {
  if (claimed_through == 0 && presumed_through == 0) return;
  if (collector != by) *this = {.by = collector, .by_earlier = by_others_than(collector)};
  // A collector hands over in order, so a claim covers all that it did before.
  presumed = std::max(presumed_through, claimed_through > 0 ? 0 : presumed);
  claimed = std::max(claimed, claimed_through);
}

void LeaseRecord::write(Writer& out) const {
  out.varint(number).text(collector).varint(term.count()).varint(makes_claims ? 1 : 0);
  out.text(handed.by).varint(handed.claimed).varint(handed.presumed).varint(handed.by_earlier);
}

LeaseRecord LeaseRecord::read(Reader& in) {
  return {.number = in.varint(kMaxSeq),
          .collector = std::string(in.text(kMaxCollectorNameBytes)),
          .term = Duration(in.varint(kLongestLeaseTerm.count())),
          .makes_claims = in.varint(1) == 1,
          .handed = {.by = std::string(in.text(kMaxCollectorNameBytes)),
                     .claimed = in.varint(kMaxSeq),
                     .presumed = in.varint(kMaxSeq),
                     .by_earlier = in.varint(kMaxSeq)}};
}

}  // namespace relaymesh::custody
