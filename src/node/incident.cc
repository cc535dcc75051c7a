#include "node/incident.h"

namespace relaymesh::node {

Result<Incident> open_incident(ByteView signed_accusation, const network::Map& map) {
  RM_ASSIGN(const Report report, open_report(ReportKind::kAccusation, signed_accusation));
  const bool is_bank = map.network.has(report.bank) && !map.network.is_relay(report.bank);
  const auto key = is_bank ? map.enrolment(report.bank).standing(report.signer) : network::KeyStanding::kUnknown;
  if (key == network::KeyStanding::kUnknown) {
    return fail("an accusation is signed by {}, which was never its bank's key", to_hex(report.signer));
  }
  RM_ASSIGN(Accusation accusation, decode_accusation(report.body, map.network));
  if (!map.network.is_relay(accusation.suspect.relay)) return fail("an accusation is not against a relay");
  return Incident{report.bank, key, std::move(accusation)};
}

}  // namespace relaymesh::node
