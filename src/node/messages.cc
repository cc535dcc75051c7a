#include "node/messages.h"

#include "base/codec_parts.h"
#include "network/network_files.h"
#include "planner/advice_codec.h"

namespace relaymesh::node {
namespace {

constexpr uint8_t kFormatVersion = 1;
/// More than any link carries in a day.
constexpr uint64_t kMaxLineBytes = uint64_t{1} << 52;
constexpr uint64_t kLastDay = 2'932'896;  // 9999-12-31

Status check_format(Reader& in, std::string_view what) {
  const auto format = in.fixed<uint8_t>();
  if (format == kFormatVersion) return {};
  return fail("the {} is in format {}, and this program reads only format {}", what, format, kFormatVersion);
}

std::string_view purpose_of(ReportKind kind) {
  return kind == ReportKind::kStatus ? "relaymesh status" : "relaymesh ledger page";
}

Bytes signed_part(NodeId bank, ByteView body) { return Writer().varint(index(bank)).raw(crypto::sha256(body)).take(); }

void write_evidence(Writer& out, const protocol::LinkEvidence& evidence) {
  write_enum(out.varint(index(evidence.from)).varint(index(evidence.to)), evidence.fault);
  out.varint(std::max(evidence.age, Duration{}).count());
}

void write_session(Writer& out, const SessionStatus& session) {
  const Backlog& backlog = session.backlog;
  out.varint(index(backlog.to)).varint(backlog.pending_batches).varint(backlog.pending_bytes);
  write_enum(out.varint(backlog.acknowledged_bytes).varint(backlog.forked ? 1 : 0), session.state);
  write_list(out.varint(session.standing_by ? 1 : 0), session.cut, write_enum<NodeId>);
  planner::write_plan(out, session.plan);
  out.varint(session.stream_bytes).varint(session.resent_generations).real(session.dollars);
}

/// Reads the parts of a status, whose nodes must all be in the network. The plans are left to the certifier.
struct StatusReader {
  const network::Network& network;

  [[nodiscard]] NodeId node(Reader& in) const {
    const NodeId id = read_node(in);
    in.require(network.has(id));
    return id;
  }

  [[nodiscard]] std::vector<protocol::LinkEvidence> evidence(Reader& in) const {
    return read_list(in, 2 * network::kMaxLinks, [this](Reader& from) {
      return protocol::LinkEvidence{node(from), node(from), read_enum(from, protocol::LinkFault::kSlow),
                                    Duration(from.varint(INT64_MAX / 2))};
    });
  }

  [[nodiscard]] SessionStatus session(Reader& in) const {
    return {.backlog = {node(in), in.varint(), in.varint(), in.varint(), in.varint(1) == 1},
            .state = read_enum(in, protocol::SessionState::kPeerDown),
            .standing_by = in.varint(1) == 1,
            .cut = read_list(in, network.nodes().size(), [this](Reader& from) { return node(from); }),
            .plan = planner::read_plan(in),
            .stream_bytes = in.varint(),
            .resent_generations = in.varint(),
            .dollars = read_amount(in)};
  }
};

}  // namespace

Bytes encode(const AdviceMessage& message) {
  return Writer().fixed(kFormatVersion).raw(message.planning_digest).raw(planner::encode_advice(message.advice)).take();
}

Result<AdviceMessage> decode_advice_message(ByteView bytes) {
  if (bytes.size() > kMaxMessageBytes) return fail("the advice is over the limit of {} bytes", kMaxMessageBytes);
  Reader in(bytes);
  RM_TRY(check_format(in, "advice"));
  AdviceMessage message{.planning_digest = in.array<32>()};
  RM_ASSIGN(message.advice, planner::decode_advice(in.rest()));
  return message;
}

uint64_t advice_tag(ByteView bytes) {
  const crypto::Digest digest = crypto::sha256(bytes);
  return Reader(digest).fixed<uint64_t>();
}

Bytes encode(const GatewayStatus& status) {
  Writer out;
  write_list(out.varint(status.map_version).fixed(status.advice_tag), status.sessions, write_session);
  write_list(out, status.health.failing_links, write_evidence);
  write_list(out, status.health.suspects, [](Writer& to, const protocol::Suspect& suspect) {
    write_list(to.varint(index(suspect.relay)), suspect.evidence, write_evidence);
  });
  return out.take();
}

Result<GatewayStatus> decode_status(ByteView bytes, const network::Network& network) {
  Reader in(bytes);
  const StatusReader read{network};
  const size_t nodes = network.nodes().size();
  GatewayStatus status{
      .map_version = in.varint(),
      .advice_tag = in.fixed<uint64_t>(),
      .sessions = read_list(in, nodes, [&](Reader& from) { return read.session(from); }),
      .health = {.failing_links = read.evidence(in), .suspects = read_list(in, nodes, [&](Reader& from) {
                                                       return protocol::Suspect{read.node(from), read.evidence(from)};
                                                     })}};
  if (!in.finished()) return fail("the status is malformed, or is for a map that the coordinator does not have");
  return status;
}

uint64_t LedgerPage::total_bytes() const {
  uint64_t total = 0;
  for (const auto& [link, counts] : lines) total += std::min(counts.bytes, UINT64_MAX - total);
  return total;
}

Bytes encode(const LedgerPage& page) {
  Writer out;
  out.varint(page.day.time_since_epoch().count()).fixed(page.id);
  write_list(out, page.lines, [](Writer& to, const auto& line) {
    const auto& [link, counts] = line;
    to.varint(index(link.from)).varint(index(link.to)).real(link.price_per_gb).text(link.carrier);
    to.varint(counts.bytes).varint(counts.rejected_bytes);
  });
  return out.take();
}

Result<LedgerPage> decode_ledger_page(ByteView bytes) {
  Reader in(bytes);
  LedgerPage page{.day = Day(std::chrono::days(in.varint(kLastDay))), .id = in.fixed<uint64_t>()};
  for (size_t left = in.count(in.remaining()); left > 0 && in.ok(); --left) {
    BilledLink link{read_node(in), read_node(in), read_amount(in), std::string(in.text(network::kMaxNameBytes))};
    const ByteCounts counts{in.varint(kMaxLineBytes), in.varint(kMaxLineBytes)};
    // Lines are written in order, and any other would take quadratic time to insert.
    const bool in_order = page.lines.empty() || page.lines.rbegin()->first < link;
    in.require(in_order);
    if (in_order) page.lines.emplace_hint(page.lines.end(), std::move(link), counts);
  }
  if (!in.finished()) return fail("the ledger page is malformed");
  return page;
}

Bytes sign_report(ReportKind kind, ByteView body, NodeId bank, const crypto::Identity& key) {
  Writer out;
  out.fixed(kFormatVersion).varint(index(bank)).raw(key.public_key());
  return out.raw(key.sign(purpose_of(kind), signed_part(bank, body))).raw(body).take();
}

Result<Report> open_report(ReportKind kind, ByteView bytes) {
  Reader in(bytes);
  RM_TRY(check_format(in, "report"));
  Report report{.bank = read_node(in), .signer = in.array<32>()};
  const crypto::Signature signature = in.array<64>();
  report.body = in.rest();
  if (!in.ok() || !crypto::verify(report.signer, purpose_of(kind), signed_part(report.bank, report.body), signature)) {
    return fail("the report's signature does not match: it is damaged or altered");
  }
  return report;
}

}  // namespace relaymesh::node
