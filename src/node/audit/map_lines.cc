#include "node/audit/map_lines.h"

#include <fmt/format.h>

#include "base/files.h"
#include "network/signed_map.h"
#include "node/map_files.h"

namespace relaymesh::node {
namespace {

constexpr std::string_view kPath = "/v1/map";
constexpr uint64_t kMostMissedMaps = 100;

void add_line(AuditLog& log, const network::Map& map) {
  std::vector<std::string> signers;
  signers.reserve(map.approvals.size());
  for (const network::Approval& approval : map.approvals) signers.push_back('"' + to_hex(approval.key) + '"');
  log.add({.action = "take_map",
           .path = kPath,
           .through = map.version,
           .more = fmt::format(R"(,"root":"{}","signers":[{}])", to_hex(map.root), fmt::join(signers, ","))});
}

}  // namespace

AuditAuthor audit_author(const Membership& membership) {
  const network::Credentials& credentials = membership.credentials();
  const network::Enrolment& enrolment = membership.map()->enrolment(credentials.self);
  AuditAuthor author{membership.settings().name, credentials.current(*membership.map()), enrolment.keys};
  std::ranges::copy(enrolment.former_keys, std::back_inserter(author.other_keys));
  return author;
}

void audit_map(AuditLog& log, const MapSettings& settings, const network::Map& map) {
  const uint64_t logged = log.mark(kPath).value_or(map.version - 1);
  if (logged == map.version) return;
  for (uint64_t back = logged < map.version ? std::min(map.version - logged - 1, kMostMissedMaps) : 0; back > 0;
       --back) {
    const auto missed = read_file(archived_map_path(settings, map.version - back), network::kMaxSignedMapBytes)
                            .and_then(network::inspect_map);
    if (missed) add_line(log, *missed);
  }
  add_line(log, map);
}

}  // namespace relaymesh::node
