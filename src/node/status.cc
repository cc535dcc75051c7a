#include "node/status.h"

#include <set>

#include "base/channel_id.h"
#include "base/codec_parts.h"
#include "base/extensions.h"
#include "group/types.h"
#include "network/network_files.h"
#include "network/records.h"
#include "node/probe_order.h"
#include "planner/advice_codec.h"
#include "wire/limits.h"

namespace relaymesh::node {
namespace {

constexpr size_t kMaxVersionBytes = 40;
constexpr size_t kMaxAccusationBytes = 64 * 1024;
/// These keep sums over a mesh finite, whatever one node claims.
constexpr double kMaxAmount = 1e15;
constexpr uint64_t kMaxSpan = uint64_t{1} << 52;
constexpr int64_t kMaxClockLead = int64_t{1} << 40;

enum SessionTag : uint8_t { kSpoolIsFull = 1, kPending, kTurnsAway, kCompression };
enum StatusTag : uint8_t { kAnsweringMembers = 1, kProbed };
enum AccusationTag : uint8_t { kNames = 1 };

/// Each item goes inside a length, so that it can grow.
template <typename Item>
void write_records(Writer& out, const std::vector<Item>& items, void (*write_item)(Writer&, const Item&)) {
  write_list(out, items, [&](Writer& to, const Item& item) {
    Writer record;
    write_item(record, item);
    to.blob(record.view());
  });
}

Writer& write_flag(Writer& out, bool flag) { return out.varint(flag ? 1 : 0); }
bool read_flag(Reader& in) { return in.varint(1) == 1; }
Writer& write_span(Writer& out, Duration span) { return out.varint(std::clamp<int64_t>(span.count(), 0, kMaxSpan)); }
Duration read_span(Reader& in) { return Duration(in.varint(kMaxSpan)); }

double read_bounded(Reader& in) {
  const double amount = read_amount(in);
  in.require(amount <= kMaxAmount);
  return amount;
}

/// The operator reads it in a page and a log.
std::string printable(std::string_view text, size_t most) {
  std::string shown(text.substr(0, most));
  std::ranges::replace_if(
      shown, [](char c) { return c < ' ' || c > '~'; }, '?');
  return shown;
}

Writer& write_problem(Writer& out, std::string_view text) { return out.text(printable(text, kMaxProblemBytes)); }
std::string read_text(Reader& in, size_t most = kMaxProblemBytes) { return printable(in.text(most), most); }

void write_evidence(Writer& out, const protocol::LinkEvidence& evidence) {
  write_enum(out.varint(index(evidence.from)).varint(index(evidence.to)), evidence.fault);
  write_span(out, evidence.age);
}

void write_suspect(Writer& out, const protocol::Suspect& suspect) {
  write_list(out.varint(index(suspect.relay)), suspect.evidence, write_evidence);
}

/// Once a thief's map is undone, other nodes may get the places that it added.
uint64_t fingerprint_of_names(const protocol::Suspect& suspect, const network::Network& network) {
  Writer names;
  names.text(network.node(suspect.relay).name);
  for (const protocol::LinkEvidence& link : suspect.evidence)
    names.text(network.node(link.from).name).text(network.node(link.to).name);
  const crypto::Digest digest = crypto::sha256(names.view());
  return Reader(digest).fixed<uint64_t>();
}

void write_pending(Writer& out, const PendingBatches& pending) {
  write_list(out.text(pending.channel).varint(pending.receipted_seq).varint(pending.count), pending.waits,
             [](Writer& to, const PendingBatches::Wait& wait) { write_span(to.varint(wait.last_seq), wait.length); });
  write_flag(out, pending.is_held);
}

PendingBatches::Wait read_wait(Reader& in) { return {in.varint(), read_span(in)}; }

PendingBatches read_pending(Reader& in) {
  return {read_text(in, kMaxChannelNameBytes), in.varint(INT64_MAX), in.varint(INT64_MAX),
          read_list(in, kMostReportedWaits, read_wait), read_flag(in)};
}

void write_session(Writer& out, const SessionStatus& session) {
  const Backlog& backlog = session.backlog;
  out.varint(index(backlog.to)).varint(backlog.pending_batches).varint(backlog.pending_bytes);
  write_flag(out.varint(backlog.acknowledged_bytes), backlog.forked).varint(backlog.receipted_seq);
  write_span(write_problem(out, backlog.problem), session.oldest_pending);
  write_enum(out, session.state);
  write_enum(out, session.held_by);
  write_list(write_flag(out, session.standing_by), session.cut, write_enum<NodeId>);
  write_list(out, session.cut_links, [](Writer& to, auto link) { to.varint(index(link.from)).varint(index(link.to)); });
  write_flag(out, session.cut_has_failed);
  out.varint(std::clamp<int64_t>(session.peer_clock_ahead.count(), -kMaxClockLead, kMaxClockLead) + kMaxClockLead);
  planner::write_plan(write_problem(out, session.last_abort), session.plan);
  out.varint(session.delivered_bytes).varint(session.resent_generations).real(session.dollars);
  if (session.spool_is_full) write_extension(out, kSpoolIsFull, [](Writer&) {});
  if (!session.pending.empty())
    write_extension(out, kPending, [&](Writer& to) { write_list(to, session.pending, write_pending); });
  if (session.turns_away) write_extension(out, kTurnsAway, [](Writer&) {});
  if (backlog.packed_bytes > 0)
    write_extension(out, kCompression,
                    [&](Writer& to) { to.varint(backlog.packed_bytes).varint(backlog.saved_bytes); });
}

void write_inbox(Writer& out, const InboxStatus& inbox) {
  write_flag(write_flag(out.varint(index(inbox.from)), inbox.forked), inbox.full);
  write_flag(write_problem(out.varint(inbox.uncollected_batches), inbox.problem), inbox.reader_forked);
}

void write_link(Writer& out, const LinkStatus& link) {
  write_flag(write_flag(out.varint(index(link.neighbour)), link.up), link.differs_from_map);
  for (const std::optional<double>& measure : {link.round_trip_ms, link.loss, link.mbps}) {
    write_flag(out, measure.has_value());
    if (measure) out.real(*measure);
  }
}

void write_member(Writer& out, uint32_t member) { out.varint(member); }
uint32_t read_member(Reader& in) { return static_cast<uint32_t>(in.varint(group::kMaxMembers)); }

GroupStatus read_group(Reader& in) {
  const auto shards = [&] { return static_cast<uint32_t>(in.varint(group::kShards)); };
  return {read_member(in), read_list(in, group::kMaxMembers, read_member), shards(), shards()};
}

using ProbedOrder = std::pair<const uint64_t, protocol::ProbedRoutes>;

void write_probed(Writer& out, const ProbedOrder& order) {
  write_list(out.fixed(order.first), order.second.links_crossed,
             [](Writer& to, std::optional<size_t> links) { to.varint(links ? *links + 1 : 0); });
}

ProbedOrder read_probed(Reader& in) {
  const auto read_links = [](Reader& from) {
    const size_t nodes = from.varint(wire::kMaxRouteNodes);
    return nodes > 0 ? std::optional(nodes - 1) : std::nullopt;
  };
  return {in.fixed<uint64_t>(), {read_list(in, kMostOrderedRoutes, read_links)}};
}

NodeStatus read_opening(Reader& in) {
  return {.program_version = read_text(in, kMaxVersionBytes),
          .newest_wire_version = static_cast<uint32_t>(in.varint(UINT32_MAX)),
          .uptime = read_span(in),
          .map_version = in.varint(),
          .map_root = in.array<32>()};
}

/// Reads the parts of a status, whose nodes must all be in the network. The plans are left to the certifier.
struct StatusReader {
  const network::Network& network;

  [[nodiscard]] NodeId node(Reader& in) const {
    const NodeId id = read_node(in);
    in.require(network.has(id));
    return id;
  }

  /// A list with at most an item for each node.
  template <typename Item>
  [[nodiscard]] std::vector<Item> records(Reader& in, Item (StatusReader::*read_item)(Reader&) const) const {
    return read_list(in, network.nodes().size(), [&](Reader& from) {
      Reader record(from.blob(from.remaining()));
      Item item = (this->*read_item)(record);
      skip_extensions(record);
      from.require(record.ok());
      return item;
    });
  }

  /// Keeps an item for each direction of a link of the network, so that a list costs no more than the map does. The
  /// others are skipped and not refused, since the node may have a map with more links.
  template <typename ReadItem>
  [[nodiscard]] auto by_link(Reader& in, ReadItem read_item, std::optional<NodeId> only_at = {}) const {
    std::vector<decltype(read_item(in))> items;
    std::set<std::pair<NodeId, NodeId>> known;
    for (size_t left = in.count(2 * network::kMaxLinks); left > 0 && in.ok(); --left) {
      const auto item = read_item(in);
      if (only_at && item.from != *only_at && item.to != *only_at) continue;
      if (network.link_between(item.from, item.to) && known.insert({item.from, item.to}).second) items.push_back(item);
    }
    return items;
  }

  [[nodiscard]] protocol::LinkEvidence evidence(Reader& in) const {
    return {node(in), node(in), read_enum(in, protocol::LinkFault::kSlow), read_span(in)};
  }

  [[nodiscard]] protocol::Suspect suspect(Reader& in) const {
    const NodeId relay = node(in);
    return {relay, by_link(
                       in, [this](Reader& from) { return evidence(from); }, relay)};
  }

  /// Whole, since it is signed and outlasts the links that it names.
  [[nodiscard]] protocol::Suspect accused(Reader& in) const {
    return {node(in), read_list(in, 2 * network::kMaxLinks, [this](Reader& from) { return evidence(from); })};
  }

  [[nodiscard]] protocol::HealthReport health(Reader& in) const {
    protocol::HealthReport report{by_link(in, [this](Reader& from) { return evidence(from); }),
                                  records(in, &StatusReader::suspect)};
    std::set<NodeId> named;
    std::erase_if(report.suspects, [&](const protocol::Suspect& one) { return !named.insert(one.relay).second; });
    return report;
  }

  [[nodiscard]] SessionStatus session(Reader& in) const {
    SessionStatus status{
        .backlog = {node(in), in.varint(), in.varint(), in.varint(), read_flag(in), in.varint(), read_text(in)},
        .oldest_pending = read_span(in),
        .state = read_enum(in, protocol::SessionState::kPeerDown),
        .held_by = read_enum(in, static_cast<protocol::Hold>(protocol::kHoldNames.size() - 1)),
        .standing_by = read_flag(in),
        .cut = read_list(in, network.nodes().size(), [this](Reader& from) { return node(from); }),
        .cut_links = by_link(in,
                             [this](Reader& from) {
                               return protocol::LinkEnds{node(from), node(from)};
                             }),
        .cut_has_failed = read_flag(in),
        .peer_clock_ahead = std::chrono::seconds(static_cast<int64_t>(in.varint(2 * kMaxClockLead)) - kMaxClockLead),
        .last_abort = read_text(in),
        .plan = planner::read_plan(in),
        .delivered_bytes = in.varint(),
        .resent_generations = in.varint(),
        .dollars = read_bounded(in)};
    read_extensions(in, [&](uint64_t tag, Reader& value) {
      status.spool_is_full |= tag == kSpoolIsFull;
      status.turns_away |= tag == kTurnsAway;
      if (tag == kPending) status.pending = read_list(value, kMostReportedChannels, read_pending);
      if (tag != kCompression) return;
      status.backlog.packed_bytes = value.varint();
      status.backlog.saved_bytes = value.varint();
    });
    return status;
  }

  [[nodiscard]] InboxStatus inbox(Reader& in) const {
    return {node(in), read_flag(in), read_flag(in), in.varint(), read_text(in), read_flag(in)};
  }

  [[nodiscard]] LinkStatus link(Reader& in) const {
    const auto measure = [&] { return read_flag(in) ? std::optional(read_bounded(in)) : std::nullopt; };
    return {node(in), read_flag(in), read_flag(in), measure(), measure(), measure()};
  }
};

}  // namespace

Bytes encode(const NodeStatus& status) {
  Writer out;
  out.text(printable(status.program_version, kMaxVersionBytes)).varint(status.newest_wire_version);
  write_records(write_span(out, status.uptime).varint(status.map_version).raw(status.map_root), status.links,
                write_link);
  write_flag(write_problem(out, status.problem), status.stores_nothing).fixed(status.advice_tag);
  write_list(out.varint(status.group.member), status.group.listed_members, write_member);
  out.varint(status.group.unserved_shards).varint(status.group.shards_with_one_copy);
  write_records(out, status.sessions, write_session);
  write_records(out, status.inboxes, write_inbox);
  write_list(out, status.health.failing_links, write_evidence);
  write_records(out, status.health.suspects, write_suspect);
  write_list(out, status.accusations, [](Writer& to, const Bytes& accusation) { to.blob(accusation); });
  if (!status.group.answering_members.empty()) {
    write_extension(out, kAnsweringMembers, [&](Writer& to) {
      write_list(to.varint(status.group.caught_up_members), status.group.answering_members, write_member);
    });
  }
  if (status.probed) write_extension(out, kProbed, [&](Writer& to) { write_list(to, *status.probed, write_probed); });
  return out.take();
}

Result<NodeStatus> decode_status(ByteView bytes, const network::Network& network) {
  Reader in(bytes);
  const StatusReader read{network};
  NodeStatus status = read_opening(in);
  status.links = read.records(in, &StatusReader::link);
  status.problem = read_text(in);
  status.stores_nothing = read_flag(in);
  status.advice_tag = in.fixed<uint64_t>();
  status.group = read_group(in);
  status.sessions = read.records(in, &StatusReader::session);
  std::erase_if(status.sessions, [&](const SessionStatus& one) { return in.ok() && network.is_relay(one.backlog.to); });
  status.inboxes = read.records(in, &StatusReader::inbox);
  status.health = read.health(in);
  status.accusations = read_list(in, kMostAccusationsOfRelay * network.nodes().size(),
                                 [](Reader& from) { return to_bytes(from.blob(kMaxAccusationBytes)); });
  read_extensions(in, [&](uint64_t tag, Reader& value) {
    if (tag == kProbed) {
      const std::vector<ProbedOrder> orders = read_list(value, kMostReportedOrders, read_probed);
      status.probed.emplace(orders.begin(), orders.end());
    }
    if (tag != kAnsweringMembers) return;
    status.group.caught_up_members = static_cast<uint32_t>(value.varint(group::kMaxMembers));
    status.group.answering_members = read_list(value, group::kMaxMembers, read_member);
  });
  if (!in.ok()) return fail("the status is malformed, or is for a map that the coordinator does not have");
  return status;
}

crypto::Digest map_root_of_status(ByteView bytes) {
  Reader in(bytes);
  return read_opening(in).map_root;
}

Bytes encode(const Accusation& accusation, const network::Network& network) {
  Writer out;
  network::write_seconds(out, accusation.time);
  write_suspect(out.varint(accusation.map_version), accusation.suspect);
  write_extension(out, kNames, [&](Writer& to) { to.fixed(fingerprint_of_names(accusation.suspect, network)); });
  return out.take();
}

Result<Accusation> decode_accusation(ByteView bytes, const network::Network& network) {
  Reader in(bytes);
  Accusation accusation{network::read_seconds(in), in.varint(), StatusReader{network}.accused(in)};
  std::optional<uint64_t> names;
  read_extensions(in, [&](uint64_t tag, Reader& value) {
    if (tag == kNames) names = value.fixed<uint64_t>();
  });
  if (!in.ok() || (names && names != fingerprint_of_names(accusation.suspect, network)))
    return fail("the accusation is malformed, or names a node that the map lacks");
  return accusation;
}

}  // namespace relaymesh::node
