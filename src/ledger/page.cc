#include "ledger/page.h"

#include "base/codec_parts.h"
#include "base/extensions.h"
#include "group/types.h"
#include "network/network_files.h"
#include "network/records.h"

namespace relaymesh::node {
namespace {

/// More than any link carries in a day.
constexpr uint64_t kMaxLineBytes = uint64_t{1} << 52;
constexpr uint64_t kLastDay = 2'932'896;  // 9999-12-31
/// In microseconds, as many as an incarnation holds.
constexpr int64_t kLastStart = int64_t{1} << 52;
/// A link's terms are stored once for all its peers, so this bounds what a short page can unfold into.
constexpr size_t kMaxLines = 500'000;

enum Tag : uint8_t {
  kPlace = 1,
  kMapVersion = 2,
  kLinesByPeer = 3,
  kPayload = 4,
  kLastHeard = 5,
  kTallies = 6,
  kMapRoot = 7,
  kRuns = 8,
  kBoots = 9,
  kEarlierBoots = 10,
  kHeardInTheDay = 11,
  kSenders = 12,
  kNames = 13,
  kListed = 14,
  kEarlierRuns = 15,
  kSaved = 16
};

using Line = std::pair<BilledLink, ByteCounts>;

void write_day(Writer& out, Day day) { out.varint(std::max<int64_t>(day.time_since_epoch().count(), 0)); }
Day read_day(Reader& in) { return Day(std::chrono::days(in.varint(kLastDay))); }

void write_terms(Writer& out, const BilledLink& link) {
  out.varint(index(link.from)).varint(index(link.to)).real(link.price_per_gb).text(link.carrier);
}

BilledLink read_terms(Reader& in) {
  return {read_node(in), read_node(in), read_amount(in), std::string(in.text(network::kMaxNameBytes))};
}

bool fits_format_1(const Line& line) { return !line.first.peer && line.second.ip_bytes == 0; }

/// Each line says whether its terms are those of the line before.
void write_lines_by_peer(Writer& out, const std::vector<const Line*>& lines) {
  const BilledLink* last = nullptr;
  const auto terms = [](const BilledLink& link) {
    return std::tie(link.from, link.to, link.price_per_gb, link.carrier);
  };
  write_list(out, lines, [&](Writer& to, const Line* line) {
    const auto& [link, counts] = *line;
    const bool repeats = last != nullptr && terms(*last) == terms(link);
    if (to.varint(repeats ? 1 : 0); !repeats) write_terms(to, link);
    to.varint(link.peer ? index(*link.peer) + 1 : 0);
    to.varint(counts.bytes).varint(counts.rejected_bytes).varint(counts.ip_bytes);
    last = &link;
  });
}

void read_lines_by_peer(Reader& in, std::vector<Line>& lines) {
  BilledLink link;
  for (size_t left = in.count(kMaxLines); left > 0 && in.ok(); --left) {
    if (in.varint(1) == 0) link = read_terms(in);
    const uint64_t peer = in.varint(UINT16_MAX + 1);
    link.peer = peer > 0 ? std::optional(static_cast<NodeId>(peer - 1)) : std::nullopt;
    lines.emplace_back(link, ByteCounts{in.varint(kMaxLineBytes), in.varint(kMaxLineBytes), in.varint(kMaxLineBytes)});
  }
}

void write_member_times(Writer& out, const std::map<uint32_t, WallTime>& times) {
  write_list(out, times,
             [](Writer& to, auto member) { network::write_seconds(to.varint(member.first), member.second); });
}

std::map<uint32_t, WallTime> read_member_times(Reader& in) {
  std::map<uint32_t, WallTime> times;
  for (size_t left = in.count(group::kMaxMembers); left > 0; --left) {
    const auto member = static_cast<uint32_t>(in.varint(group::kMaxMembers));
    times[member] = network::read_seconds(in);
  }
  return times;
}

void write_peer_times(Writer& out, const std::map<NodeId, WallTime>& times) {
  write_list(out, times,
             [](Writer& to, auto peer) { network::write_seconds(to.varint(index(peer.first)), peer.second); });
}

std::map<NodeId, WallTime> read_peer_times(Reader& in) {
  std::map<NodeId, WallTime> times;
  for (size_t left = in.count(network::kMaxNodes); left > 0; --left) {
    const NodeId peer = read_node(in);
    times[peer] = network::read_seconds(in);
  }
  return times;
}

void write_last_heard(Writer& out, const LastHeard& heard) {
  write_peer_times(out, heard.peers);
  write_member_times(out, heard.members);
}

LastHeard read_last_heard(Reader& in) { return {read_peer_times(in), read_member_times(in)}; }

void write_place(Writer& out, const PagePlace& place) {
  write_day(out.fixed(place.series).varint(place.sequence), place.previous_day);
  write_enum(out.varint(place.member), place.end);
  network::write_seconds(out, place.counted_until);
  network::write_seconds(out, place.previous_until);
  write_member_times(out, place.members);
  network::write_seconds(out, place.counted_from);
  network::write_seconds(out, place.lost_disk_ran_at);
}

PagePlace read_place(Reader& in) {
  PagePlace place{.series = in.fixed<uint64_t>(),
                  .sequence = in.varint(INT64_MAX),
                  .previous_day = read_day(in),
                  .member = static_cast<uint32_t>(in.varint(UINT32_MAX)),
                  .end = read_enum(in, PageEnd::kInterrupted),
                  .counted_until = network::read_seconds(in),
                  .previous_until = network::read_seconds(in),
                  .members = read_member_times(in)};
  place.counted_from = network::read_seconds(in);
  place.lost_disk_ran_at = network::read_seconds(in);
  return place;
}

Writer& write_start(Writer& out, WallTime time) {
  return out.varint(std::clamp<int64_t>(time.time_since_epoch() / 1us, 0, kLastStart));
}
WallTime read_start(Reader& in) { return WallTime(std::chrono::microseconds(in.varint(kLastStart))); }

constexpr auto kWriteRun = [](Writer& out, auto run) { write_start(out.varint(index(run.first)), run.second); };

void write_runs(Writer& out, const LedgerPage& page) {
  write_list(write_start(out, page.place.run_started), page.last_heard.runs, kWriteRun);
}

void read_runs(Reader& in, LedgerPage& page) {
  page.place.run_started = read_start(in);
  for (size_t left = in.count(network::kMaxNodes); left > 0; --left) {
    const NodeId peer = read_node(in);
    page.last_heard.runs[peer] = read_start(in);
  }
}

void write_boots(Writer& out, const Boots& boots) {
  write_list(out, boots, [](Writer& to, auto entry) { to.varint(entry.first).fixed(entry.second); });
}

Boots read_boots(Reader& in) {
  Boots boots;
  for (size_t left = in.count(group::kMaxMembers); left > 0; --left) {
    const auto member = static_cast<uint32_t>(in.varint(group::kMaxMembers));
    boots[member] = in.fixed<uint64_t>();
  }
  return boots;
}

void write_heard_boot(Writer& out, const HeardBoot& heard) {
  network::write_seconds(out.varint(heard.member).fixed(heard.boot), heard.until);
}

HeardBoot read_heard_boot(Reader& in) {
  return {static_cast<uint32_t>(in.varint(group::kMaxMembers)), in.fixed<uint64_t>(), network::read_seconds(in)};
}

void write_tallies(Writer& out, const LedgerPage& page) {
  write_list(out, page.tallies, [](Writer& to, auto entry) { to.fixed(entry.first).varint(entry.second); });
  write_list(out, page.inherited, [](Writer& to, const auto& entry) {
    const auto& [peer, tally] = entry;
    to.varint(index(peer)).fixed(tally.epoch).varint(tally.from).varint(tally.to);
  });
}

void read_tallies(Reader& in, LedgerPage& page) {
  for (size_t left = in.count(kMaxLines); left > 0 && in.ok(); --left) {
    const auto epoch = in.fixed<uint64_t>();
    page.tallies[epoch] = in.varint();
  }
  page.inherited = read_list(in, kMaxLines, [](Reader& from) {
    return std::pair<NodeId, custody::Tally>{read_node(from), {from.fixed<uint64_t>(), from.varint(), from.varint()}};
  });
}

void write_names(Writer& out, const LedgerPage& page) {
  write_list(out, page.names, [](Writer& to, auto entry) { to.varint(index(entry.first)).fixed(entry.second); });
}

void read_names(Reader& in, LedgerPage& page) {
  for (size_t left = in.count(network::kMaxNodes); left > 0; --left) {
    const NodeId place = read_node(in);
    page.names[place] = in.fixed<uint64_t>();
  }
}

void write_listed(Writer& out, const std::set<uint32_t>& listed) {
  write_list(out, listed, [](Writer& to, uint32_t member) { to.varint(member); });
}

std::set<uint32_t> read_listed(Reader& in) {
  std::set<uint32_t> listed;
  for (size_t left = in.count(group::kMaxMembers); left > 0; --left)
    listed.insert(static_cast<uint32_t>(in.varint(group::kMaxMembers)));
  return listed;
}

/// Keeps no more of a peer than a gateway does.
void read_earlier_runs(Reader& in, LastHeard& heard) {
  std::map<NodeId, size_t> runs_of;
  for (size_t left = in.count(kMaxLines); left > 0 && in.ok(); --left) {
    const NodeId peer = read_node(in);
    const WallTime started = read_start(in);
    if (++runs_of[peer] <= kMostEarlierBootsOfMember)
      heard.earlier_runs.emplace_hint(heard.earlier_runs.end(), peer, started);
  }
}

void write_by_peer(Writer& out, const std::map<NodeId, uint64_t>& bytes) {
  write_list(out, bytes, [](Writer& to, auto entry) { to.varint(index(entry.first)).varint(entry.second); });
}

void read_by_peer(Reader& in, std::map<NodeId, uint64_t>& bytes) {
  for (size_t left = in.count(network::kMaxNodes); left > 0; --left) {
    const NodeId peer = read_node(in);
    bytes[peer] = in.varint(kMaxLineBytes);
  }
}

}  // namespace

uint64_t LedgerPage::compressed_bytes(NodeId peer) const {
  const uint64_t payload = payload_bytes.at(peer);
  return payload - (saved_bytes.contains(peer) ? std::min(payload, saved_bytes.at(peer)) : 0);
}

uint64_t LedgerPage::total_bytes() const {
  uint64_t total = 0;
  for (const auto& [link, counts] : lines) total += std::min(counts.bytes, UINT64_MAX - total);
  return total;
}

bool LedgerPage::is_later_than(const LedgerPage& other) const {
  const auto progress = [](const LedgerPage& page) {
    return std::tuple(page.total_bytes(), page.place.end == PageEnd::kClosed, page.place.end != PageEnd::kOpen,
                      page.payload_bytes, page.place.counted_until);
  };
  return progress(*this) > progress(other);
}

uint64_t fingerprint_of_name(std::string_view name) {
  const crypto::Digest digest = crypto::sha256(as_bytes(name));
  return Reader(digest).fixed<uint64_t>();
}

Bytes encode(const LedgerPage& page) {
  std::vector<const Line*> plain;
  std::vector<const Line*> by_peer;
  for (const Line& line : page.lines) (fits_format_1(line) ? plain : by_peer).push_back(&line);
  Writer out;
  write_day(out, page.day);
  write_list(out.fixed(page.id), plain, [](Writer& to, const Line* line) {
    write_terms(to, line->first);
    to.varint(line->second.bytes).varint(line->second.rejected_bytes);
  });
  write_extension(out, kPlace, [&](Writer& to) { write_place(to, page.place); });
  write_extension(out, kMapVersion, [&](Writer& to) { to.varint(page.map_version); });
  write_extension(out, kLinesByPeer, [&](Writer& to) { write_lines_by_peer(to, by_peer); });
  write_extension(out, kPayload, [&](Writer& to) { write_by_peer(to, page.payload_bytes); });
  write_extension(out, kLastHeard, [&](Writer& to) { write_last_heard(to, page.last_heard); });
  write_extension(out, kTallies, [&](Writer& to) { write_tallies(to, page); });
  if (page.map_root) write_extension(out, kMapRoot, [&](Writer& to) { to.raw(*page.map_root); });
  if (page.place.run_started != WallTime()) write_extension(out, kRuns, [&](Writer& to) { write_runs(to, page); });
  if (!page.place.boots.empty()) write_extension(out, kBoots, [&](Writer& to) { write_boots(to, page.place.boots); });
  if (const std::vector<HeardBoot>& earlier = page.last_heard.earlier_boots; !earlier.empty())
    write_extension(out, kEarlierBoots, [&](Writer& to) { write_list(to, earlier, write_heard_boot); });
  if (const auto& peers = page.last_heard.in_the_day; !peers.empty())
    write_extension(out, kHeardInTheDay, [&](Writer& to) { write_peer_times(to, peers); });
  if (const auto& senders = page.last_heard.senders; !senders.empty())
    write_extension(out, kSenders, [&](Writer& to) { write_peer_times(to, senders); });
  if (!page.names.empty()) write_extension(out, kNames, [&](Writer& to) { write_names(to, page); });
  if (page.place.listed) write_extension(out, kListed, [&](Writer& to) { write_listed(to, *page.place.listed); });
  if (const auto& runs = page.last_heard.earlier_runs; !runs.empty())
    write_extension(out, kEarlierRuns, [&](Writer& to) { write_list(to, runs, kWriteRun); });
  if (!page.saved_bytes.empty()) write_extension(out, kSaved, [&](Writer& to) { write_by_peer(to, page.saved_bytes); });
  return out.take();
}

Result<LedgerPage> decode_ledger_page(ByteView bytes) {
  Reader in(bytes);
  LedgerPage page{.day = read_day(in), .id = in.fixed<uint64_t>()};
  std::vector<Line> lines = read_list(in, kMaxLines, [](Reader& from) {
    return Line{read_terms(from), ByteCounts{from.varint(kMaxLineBytes), from.varint(kMaxLineBytes)}};
  });
  read_extensions(in, [&](uint64_t tag, Reader& value) {
    if (tag == kPlace) page.place = read_place(value);
    if (tag == kMapVersion) page.map_version = value.varint();
    if (tag == kLinesByPeer) read_lines_by_peer(value, lines);
    if (tag == kLastHeard) page.last_heard = read_last_heard(value);
    if (tag == kTallies) read_tallies(value, page);
    if (tag == kMapRoot) page.map_root = value.array<sizeof(crypto::Digest)>();
    if (tag == kRuns) read_runs(value, page);
    if (tag == kBoots) page.place.boots = read_boots(value);
    if (tag == kEarlierBoots)
      page.last_heard.earlier_boots = read_list(value, kMostEarlierBootsOfMember * group::kMaxMembers, read_heard_boot);
    if (tag == kHeardInTheDay) page.last_heard.in_the_day = read_peer_times(value);
    if (tag == kSenders) page.last_heard.senders = read_peer_times(value);
    if (tag == kNames) read_names(value, page);
    if (tag == kListed) page.place.listed = read_listed(value);
    if (tag == kEarlierRuns) read_earlier_runs(value, page.last_heard);
    if (tag == kPayload) read_by_peer(value, page.payload_bytes);
    if (tag == kSaved) read_by_peer(value, page.saved_bytes);
  });
  if (!std::ranges::is_sorted(lines, {}, &Line::first)) std::ranges::sort(lines, {}, &Line::first);
  if (!in.finished() || std::ranges::adjacent_find(lines, {}, &Line::first) != lines.end()) {
    return fail("the ledger page is malformed");
  }
  page.lines.insert(boost::container::ordered_unique_range, lines.begin(), lines.end());
  return page;
}

}  // namespace relaymesh::node
