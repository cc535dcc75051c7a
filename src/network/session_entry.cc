#include "network/session_entry.h"

#include <set>

#include "network/authority.h"
#include "network/records.h"

namespace relaymesh::network {
namespace {

constexpr std::string_view kPurpose = "relaymesh session entry";

using MeshTag = std::array<uint8_t, 8>;

template <typename Short>
Short short_hash(ByteView bytes) {
  const crypto::Digest digest = crypto::sha256(bytes);
  return Reader(digest).array<std::tuple_size_v<Short>>();
}

SessionEntries::Digest digest_of(ByteView entry) { return short_hash<SessionEntries::Digest>(entry); }
MeshTag tag_of(const std::string& mesh) { return short_hash<MeshTag>(as_bytes(mesh)); }

/// Closing, channels, volume and time are no relay's business.
Session terms_of(Session session) {
  session.closing = false;
  session.channels.clear();
  session.stoppable.clear();
  session.instant.clear();
  session.max_ms.reset();
  session.gb_per_month.reset();
  return session;
}

Writer start_entry(const Session& session) {
  Writer out;
  write_record(out, terms_of(session));
  return out;
}

bool is_signed_entry_of(const Session& session, ByteView entry) {
  const Writer terms = start_entry(session);
  return entry.size() > terms.view().size() && as_text(entry).starts_with(as_text(terms.view()));
}

/// `rest` follows the terms: the first version that gave them, the mesh, and the signature of all before it.
bool is_signed_for_later_map(const Map& map, ByteView entry, Reader& rest) {
  const uint64_t since = rest.varint();
  const MeshTag mesh = rest.array<sizeof(MeshTag)>();
  const crypto::Signature signature = rest.array<sizeof(crypto::Signature)>();
  if (!rest.finished() || since <= map.version || (!map.mesh.empty() && mesh != tag_of(map.mesh))) return false;
  // An entry has one signature, and that is not the word of a quorum.
  const Quorum& quorum = quorum_in_force(map);
  return quorum.threshold == 1 && std::ranges::any_of(quorum.keys, [&](const crypto::PublicKey& key) {
           return crypto::verify(key, kPurpose, entry.first(entry.size() - signature.size()), signature);
         });
}

}  // namespace

Bytes session_entry(const Map& map, const Session& session) {
  const auto found = map.entries.by_session.find({session.from, session.to});
  return found != map.entries.by_session.end() ? found->second : start_entry(session).take();
}

std::optional<Session> check_session_entry(const Map& map, ByteView entry) {
  Reader in(entry);
  auto session = read_record<Session>(in);
  const auto is_site = [&](NodeId id) { return map.network.has(id) && !map.network.is_relay(id); };
  if (!in.ok() || !is_site(session.from) || !is_site(session.to)) return std::nullopt;
  if (std::ranges::binary_search(map.entries.accepted, digest_of(entry))) return session;
  if (!in.finished()) return is_signed_for_later_map(map, entry, in) ? std::optional(session) : std::nullopt;
  // An unsigned entry only names its session.
  const Session* known = map.network.find_session(session.from, session.to);
  return known != nullptr ? std::optional(terms_of(*known)) : std::nullopt;
}

SessionEntries inherit_entries(const Map& previous, const Network& next) {
  SessionEntries entries;
  for (const Session& session : next.sessions()) {
    const Session* old = previous.network.find_session(session.from, session.to);
    if (old == nullptr) continue;
    Bytes entry = session_entry(previous, *old);
    if (previous.entries.by_session.contains({old->from, old->to}) && terms_of(*old) == terms_of(session)) {
      entries.by_session[{session.from, session.to}] = std::move(entry);
    } else {
      entries.accepted.push_back(digest_of(entry));
    }
  }
  std::ranges::sort(entries.accepted);
  return entries;
}

SessionEntries with_later_entries(const SessionEntries& own, const SessionEntries& later) {
  SessionEntries entries{own.by_session};
  std::ranges::set_union(own.accepted, later.accepted, std::back_inserter(entries.accepted));
  for (const auto& [ends, entry] : own.by_session) {
    if (!std::ranges::binary_search(later.accepted, digest_of(entry))) entries.lapsed.push_back(ends);
  }
  return entries;
}

bool entries_match_sessions(const Map& map) {
  return std::ranges::all_of(map.network.sessions(), [&](const Session& session) {
    const Bytes entry = session_entry(map, session);
    return is_signed_entry_of(session, entry) && std::ranges::binary_search(map.entries.accepted, digest_of(entry));
  });
}

size_t count_unexplained_entries(const Map& previous, const Map& map) {
  std::set<SessionEntries::Digest> unexplained(map.entries.accepted.begin(), map.entries.accepted.end());
  for (const auto& [pair, entry] : map.entries.by_session) unexplained.erase(digest_of(entry));
  for (const auto& replaced : inherit_entries(previous, map.network).accepted) unexplained.erase(replaced);
  return unexplained.size();
}

Result<SessionEntries> sign_entries(const Map& map, const crypto::Signer& signer) {
  SessionEntries entries{.accepted = map.entries.accepted};
  for (const Session& session : map.network.sessions()) {
    Bytes entry = session_entry(map, session);
    if (!is_signed_entry_of(session, entry)) {
      Writer fresh = start_entry(session);
      fresh.varint(map.version).raw(tag_of(map.mesh));
      RM_ASSIGN(const crypto::Signature signature, signer.sign(kPurpose, fresh.view()));
      entry = fresh.raw(signature).take();
    }
    entries.accepted.push_back(digest_of(entry));
    entries.by_session[{session.from, session.to}] = std::move(entry);
  }
  std::ranges::sort(entries.accepted);
  entries.accepted.erase(std::unique(entries.accepted.begin(), entries.accepted.end()), entries.accepted.end());
  return entries;
}

}  // namespace relaymesh::network
