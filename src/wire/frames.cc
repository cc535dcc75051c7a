#include "wire/frames.h"

#include <bitset>

#include "network/session_entry.h"
#include "wire/fields.h"

namespace relaymesh::wire {
namespace {

enum class Kind : uint8_t { kPlan = 1, kPlanWanted = 2, kSymbols = 3, kEnvelope = 4, kTraceReply = 5, kClaims = 6 };
constexpr Kind kLastKind = Kind::kClaims;
constexpr uint64_t kMemberTag = 1;

constexpr uint8_t first_byte(Kind kind) { return static_cast<uint8_t>(kind); }
constexpr size_t kMarksOffset = 1;

// The low bits of the number that holds a generation's patience.
constexpr uint64_t kResent = 1;
constexpr uint64_t kExtended = 2;
constexpr uint64_t kWide = 4;
constexpr int kFlagBits = 3;

Writer start(Kind kind) {
  Writer writer;
  writer.fixed(first_byte(kind));
  return writer;
}

void write_plan(Writer& writer, const Plan& plan) {
  writer.raw(plan.nonce).raw(plan.epoch_tag).fixed(plan.issued.boot).fixed(plan.issued.unix_s);
  writer.varint(plan.lifetime.count()).blob(plan.session_entry);
  writer.fixed(plan.source_symbols).varint(plan.recoded);
  write_nodes(writer, plan.vertices);
  writer.varint(plan.edges.size());
  for (const Edge& edge : plan.edges) writer.fixed(edge.from).fixed(edge.to).fixed(edge.symbols).varint(edge.wait_ms);
  writer.blob(plan.extensions);
}

Plan read_plan(Reader& reader) {
  Plan plan;
  plan.nonce = reader.array<16>();
  plan.epoch_tag = reader.array<8>();
  plan.issued = read_moment(reader);
  plan.lifetime = std::chrono::seconds(reader.varint(kPlanLifetime.count()));
  plan.session_entry = to_bytes(reader.blob(network::kMaxSessionEntryBytes));
  plan.source_symbols = reader.fixed<uint8_t>();
  plan.recoded = read_flag(reader);
  reader.require(coding::Geometry{plan.source_symbols, 2, plan.recoded}.well_formed());
  plan.vertices = read_nodes(reader, kMaxVertices);
  plan.edges.resize(reader.count(kMaxEdges));
  for (Edge& edge : plan.edges) {
    edge = {reader.fixed<uint8_t>(), reader.fixed<uint8_t>(), reader.fixed<uint8_t>(),
            static_cast<uint16_t>(reader.varint(kMaxWaitMs))};
    reader.require(edge.from < edge.to && edge.to < plan.vertices.size() && edge.symbols > 0);
  }
  plan.extensions = read_kept_extensions(reader, kMaxExtensionBytes);
  return plan;
}

SignedPlan read_signed_plan(Reader& reader) {
  SignedPlan signed_plan{read_plan(reader), reader.array<64>()};
  signed_plan.vouchers.resize(reader.count(kMaxVertices));
  for (Voucher& voucher : signed_plan.vouchers) voucher = reader.array<sizeof(Voucher)>();
  reader.require(signed_plan.vouchers.empty() || signed_plan.vouchers.size() + 1 == signed_plan.plan.vertices.size());
  return signed_plan;
}

void write_header(Writer& writer, const GenerationHeader& header) {
  writer.varint(header.number).varint(header.geometry.source_symbols).varint(header.geometry.symbol_bytes);
  const uint64_t flags =
      (header.resent ? kResent : 0) | (header.extensions.empty() ? 0 : kExtended) | (header.geometry.wide ? kWide : 0);
  writer.varint(uint64_t{header.patience} << kFlagBits | flags).varint(header.sent_ms);
  if (!header.extensions.empty()) writer.blob(header.extensions);
}

GenerationHeader read_header(Reader& reader) {
  GenerationHeader header;
  header.number = reader.varint(1ULL << 62);
  header.geometry.source_symbols = reader.varint(coding::kMaxSourceSymbols);
  header.geometry.symbol_bytes = reader.varint(coding::kMaxSymbolBytes);
  const uint64_t timing = reader.varint((256 << kFlagBits) - 1);
  header.patience = timing >> kFlagBits;
  header.resent = (timing & kResent) != 0;
  header.geometry.wide = (timing & kWide) != 0;
  header.sent_ms = reader.varint(UINT32_MAX);
  if ((timing & kExtended) != 0) header.extensions = read_kept_extensions(reader, kMaxHeaderExtensionBytes);
  reader.require(header.geometry.well_formed() && header.geometry.source_bytes() <= kMaxSourceBytes);
  return header;
}

SymbolsSummary read_summary(Reader& reader) {
  SymbolsSummary summary;
  summary.plan = read_plan_id(reader);
  summary.edge = reader.varint(kMaxEdges - 1);
  summary.generation = read_header(reader);
  summary.count = reader.fixed<uint8_t>();
  reader.require(summary.count > 0);
  return summary;
}

SymbolsFrame read_symbols(Reader& reader, const Buffer& frame) {
  const auto marks = reader.fixed<uint8_t>();
  SymbolsSummary summary = read_summary(reader);
  coding::Symbols symbols{summary.generation.geometry, summary.count, reader.fixed<uint8_t>()};
  const auto rows = [&](size_t row_bytes) {
    const size_t offset = frame.size() - reader.remaining();
    return frame.slice(offset, reader.raw(row_bytes * symbols.count).size());
  };
  symbols.coefficients = rows(symbols.geometry.coefficient_bytes());
  symbols.tags = rows(symbols.tags_per_symbol * coding::kTagBytes);
  symbols.payload = rows(symbols.geometry.symbol_bytes);
  return {marks, summary.plan, summary.edge, std::move(summary.generation), std::move(symbols)};
}

Writer start_envelope(const Envelope& envelope) {
  Writer writer = start(Kind::kEnvelope);
  writer.fixed(static_cast<uint8_t>(envelope.cargo));
  write_nodes(writer, envelope.route);
  write_stamp(writer, envelope.stamp);
  writer.blob(envelope.extensions);
  return writer;
}

Envelope read_envelope(Reader& reader) {
  Envelope envelope{Cargo{reader.fixed<uint8_t>()}, read_nodes(reader, kMaxRouteNodes), read_stamp(reader)};
  envelope.extensions = read_kept_extensions(reader, kMaxExtensionBytes);
  envelope.macs.resize(reader.count(kMaxRouteNodes));
  for (crypto::ShortMac& mac : envelope.macs) mac = reader.array<8>();
  reader.require(!envelope.macs.empty() && envelope.macs.size() < envelope.route.size());
  reader.require(reader.remaining() <= kMaxControlBytes);
  envelope.body = to_bytes(reader.rest());
  return envelope;
}

TraceReply read_trace_reply(Reader& reader) {
  TraceReply reply{static_cast<NodeId>(reader.fixed<uint16_t>()), read_stamp(reader)};
  reply.layers = to_bytes(reader.blob(kMaxTraceReplyBytes));
  return reply;
}

Claims read_claims(Reader& reader) {
  Claims claims{reader.fixed<Member>()};
  for (size_t left = reader.count(kMaxClaims); left > 0; --left) {
    const NodeId peer{reader.fixed<uint16_t>()};
    claims.terms[peer] = reader.varint();
  }
  return claims;
}

std::optional<ParsedFrame> read_frame(Reader& reader, const Buffer& frame) {
  switch (reader.fixed<uint8_t>()) {
    case first_byte(Kind::kPlan):
      return read_signed_plan(reader);
    case first_byte(Kind::kPlanWanted):
      return PlanWanted{read_plan_id(reader)};
    case first_byte(Kind::kSymbols):
      return read_symbols(reader, frame);
    case first_byte(Kind::kEnvelope):
      return read_envelope(reader);
    case first_byte(Kind::kTraceReply):
      return read_trace_reply(reader);
    case first_byte(Kind::kClaims):
      return read_claims(reader);
    default:
      return std::nullopt;
  }
}

}  // namespace

bool is_of_unknown_kind(ByteView frame) { return !frame.empty() && frame[0] > first_byte(kLastKind); }

std::optional<ParsedFrame> parse_frame(const Buffer& frame) {
  Reader reader(frame.view());
  auto parsed = read_frame(reader, frame);
  // These are for one link alone.
  skip_extensions(reader);
  if (!reader.ok()) return std::nullopt;
  return parsed;
}

Frame encode(const SignedPlan& plan) {
  Writer writer = start(Kind::kPlan);
  write_plan(writer, plan.plan);
  writer.raw(plan.signature).varint(plan.vouchers.size());
  for (const Voucher& voucher : plan.vouchers) writer.raw(voucher);
  return {writer.take()};
}

Frame encode(const PlanWanted& wanted) {
  Writer writer = start(Kind::kPlanWanted);
  write_plan_id(writer, wanted.plan);
  return {writer.take()};
}

Frame encode(const SymbolsFrame& frame) {
  Writer writer = start(Kind::kSymbols);
  writer.fixed(frame.marks);
  write_plan_id(writer, frame.plan);
  writer.varint(frame.edge);
  write_header(writer, frame.generation);
  writer.fixed<uint8_t>(frame.symbols.count).fixed<uint8_t>(frame.symbols.tags_per_symbol);
  writer.raw(frame.symbols.coefficients.view()).raw(frame.symbols.tags.view());
  return {writer.take(), frame.symbols.payload};
}

Frame encode(const Envelope& envelope) {
  Writer writer = start_envelope(envelope);
  writer.varint(envelope.macs.size());
  for (const crypto::ShortMac& mac : envelope.macs) writer.raw(mac);
  return {writer.raw(envelope.body).take()};
}

Frame encode(const TraceReply& reply) {
  Writer writer = start(Kind::kTraceReply);
  writer.fixed(static_cast<uint16_t>(reply.origin));
  write_stamp(writer, reply.stamp);
  return {writer.blob(reply.layers).take()};
}

Frame encode(const Claims& claims) {
  Writer writer = start(Kind::kClaims);
  writer.fixed(claims.member).varint(claims.terms.size());
  for (const auto& [peer, term] : claims.terms) writer.fixed(static_cast<uint16_t>(peer)).varint(term);
  return {writer.take()};
}

Bytes member_extension(Member member) {
  if (member == 0) return {};
  Writer writer;
  write_extension(writer, kMemberTag, [&](Writer& value) { value.fixed(member); });
  return writer.take();
}

Member member_of(const Envelope& envelope) {
  Member member = 0;
  Reader reader(envelope.extensions);
  read_extensions(reader, [&](uint64_t tag, Reader& value) {
    if (tag == kMemberTag) member = value.fixed<Member>();
  });
  return member;
}

Buffer join(const Frame& frame) {
  Buffer joined = Buffer::allocate(frame.size());
  uint8_t* body = std::copy(frame.head.begin(), frame.head.end(), joined.writable().data());
  std::copy_n(frame.body.data(), frame.body.size(), body);
  return joined;
}

std::optional<SymbolsSummary> summarise(ByteView head) {
  Reader reader(head);
  if (reader.fixed<uint8_t>() != first_byte(Kind::kSymbols)) return std::nullopt;
  reader.fixed<uint8_t>();
  SymbolsSummary summary = read_summary(reader);
  return reader.ok() ? std::optional(std::move(summary)) : std::nullopt;
}

bool is_plan(ByteView head) { return !head.empty() && head[0] == first_byte(Kind::kPlan); }

bool is_symbols(ByteView head) { return !head.empty() && head[0] == first_byte(Kind::kSymbols); }

void add_mark(Frame& symbols, Mark mark) { symbols.head[kMarksOffset] |= mark; }

Bytes signed_bytes(const Plan& plan) {
  Writer writer;
  write_plan(writer, plan);
  return writer.take();
}

Bytes vouched_bytes(const crypto::Digest& plan_hash, const crypto::Signature& signature) {
  return Writer().raw(as_bytes(kPlanPurpose)).raw(plan_hash).raw(signature).take();
}

Bytes tagged_bytes(const GenerationHeader& header) {
  Writer writer;
  write_header(writer, header);
  return writer.take();
}

Bytes authenticated_bytes(const Envelope& envelope, size_t hop) {
  Writer writer = start_envelope(envelope);
  writer.varint(envelope.macs.size() - hop);
  for (const crypto::ShortMac& later : std::span(envelope.macs).subspan(hop + 1)) writer.raw(later);
  return writer.raw(envelope.body).take();
}

crypto::Digest hash_of(const Plan& plan) { return crypto::sha256(signed_bytes(plan)); }

PlanId id_of(const crypto::Digest& plan_hash) {
  Reader reader(plan_hash);
  return read_plan_id(reader);
}

std::vector<std::vector<uint16_t>> reachable_vertices(const Plan& plan) {
  std::vector<Edge> edges = plan.edges;
  std::ranges::sort(edges, std::greater(), &Edge::from);
  std::vector<std::bitset<kMaxVertices>> reach(plan.vertices.size());
  for (const Edge& edge : edges) reach[edge.from].set(edge.to) |= reach[edge.to];
  std::vector<std::vector<uint16_t>> lists(reach.size());
  for (size_t from = 0; from < reach.size(); ++from) {
    for (size_t to = from + 1; to < reach.size(); ++to) {
      if (reach[from][to]) lists[from].push_back(to);
    }
  }
  return lists;
}

}  // namespace relaymesh::wire
