#include "node/audit/map_lines.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "base/files.h"
#include "network/signed_map.h"
#include "node/map_files.h"

namespace relaymesh::node {
namespace {

constexpr std::string_view kPath = "/v1/map";
constexpr uint64_t kMostMissedMaps = 100;

/// The map that undoes a thief's may have the same version.
uint64_t fingerprint_of(const network::Map& map) { return Reader(map.root).fixed<uint64_t>(); }

}  // namespace

AuditAuthor audit_author(const Membership& membership) {
  const network::Credentials& credentials = membership.credentials();
  const network::Enrolment& enrolment = membership.map()->enrolment(credentials.self);
  AuditAuthor author{membership.settings().name, credentials.current(*membership.map()), enrolment.keys};
  std::ranges::copy(enrolment.former_keys, std::back_inserter(author.other_keys));
  // An old map lacks the later ones.
  for (const crypto::Identity& key : membership.held_keys()) {
    if (enrolment.standing(key.public_key()) == network::KeyStanding::kUnknown)
      author.other_keys.push_back(key.public_key());
  }
  author.is_known = enrolment.standing(author.key.public_key()) != network::KeyStanding::kUnknown;
  return author;
}

MapAudit::MapAudit(AuditLog& log, const MapSettings& settings) : log_(log), settings_(settings) {
  log_.on_marks_taken_back(lifetime_.guard([this] { add_missing(); }));
}

void MapAudit::take(const network::Map& map) {
  const bool is_start = !std::exchange(has_started_, true);
  const auto [logged, fingerprint] = lines_.empty() ? log_.mark(kPath).value_or(AuditMark{map.version - 1})
                                                    : AuditMark{lines_.back().version, lines_.back().fingerprint};
  if (logged == map.version && fingerprint == fingerprint_of(map)) return;
  // 0.4.0 kept none.
  if (logged == map.version && fingerprint == 0 && is_start) return log_.set_mark(kPath, {logged, fingerprint_of(map)});
  for (uint64_t back = logged < map.version ? std::min(map.version - logged - 1, kMostMissedMaps) : 0; back > 0;
       --back) {
    const auto missed = read_file(archived_map_path(settings_, map.version - back), network::kMaxSignedMapBytes)
                            .and_then(network::inspect_map);
    if (missed) note(*missed);
    if (!missed && is_start) lines_.push_back({map.version - back});
  }
  note(map);
  add_missing();
}

void MapAudit::note(const network::Map& map) {
  std::vector<std::string> signers;
  signers.reserve(map.approvals.size());
  for (const network::Approval& approval : map.approvals) signers.push_back('"' + to_hex(approval.key) + '"');
  if (lines_.size() > kMostMissedMaps) lines_.pop_front();
  lines_.push_back({map.version,
                    fmt::format(R"(,"root":"{}","signers":[{}])", to_hex(map.root), fmt::join(signers, ",")),
                    fingerprint_of(map)});
}

void MapAudit::add_missing() {
  const auto last =
      std::ranges::find(lines_.rbegin(), lines_.rend(), log_.mark(kPath).value_or(AuditMark()), [](const Line& line) {
        return AuditMark{line.version, line.fingerprint};
      });
  for (auto line = last.base(); line != lines_.end(); ++line)
    log_.add({.action = line->members.empty() ? "skip" : "take_map",
              .path = kPath,
              .through = line->version,
              .fingerprint = line->fingerprint,
              .more = line->members});
}

}  // namespace relaymesh::node
