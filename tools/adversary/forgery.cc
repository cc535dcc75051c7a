#include "adversary/forgery.h"

#include "coding/rows.h"
#include "coding/tags.h"
#include "protocol/hop/courier.h"
#include "wire/messages.h"

namespace relaymesh::adversary {
namespace {

void retag_with_own_key(Attacker& attacker, wire::SymbolsFrame& frame) {
  const wire::Plan* plan = attacker.plan(frame.plan);
  if (plan == nullptr) return;
  const std::vector<crypto::Key>& secrets = attacker.keyring.secrets(plan->vertices.front());
  if (secrets.empty()) return;
  const coding::TagKey key(protocol::tag_key(secrets.front(), wire::hash_of(*plan), plan->edges[frame.edge].from));
  coding::Symbols& symbols = frame.symbols;
  const size_t width = symbols.geometry.coefficient_bytes();
  const size_t symbol_bytes = symbols.geometry.symbol_bytes;
  const size_t row_bytes = symbols.tags_per_symbol * coding::kTagBytes;
  for (size_t r = 0; r < symbols.count; ++r) {
    const MutableBytes tags = symbols.tags.writable().subspan(r * row_bytes, row_bytes);
    key.write_pads(wire::tagged_bytes(frame.generation), symbols.geometry, symbols.tags_per_symbol - 1,
                   symbols.coefficients.view().subspan(r * width, width), tags.first(coding::kTagBytes));
    key.add_hash(symbols.geometry, symbols.payload.view().subspan(r * symbol_bytes, symbol_bytes),
                 tags.subspan(coding::kTagBytes), tags.data());
  }
}

/// Where it can, the forgery names the incarnation or the handshake that the true message does.
wire::Message harmful_message(Attacker& attacker, ByteView model) {
  const auto seen = wire::parse_message(model);
  const auto share = attacker.random.array<32>();
  const auto signature = attacker.random.array<64>();
  auto incarnation = static_cast<wire::Incarnation>(attacker.random.next());
  if (const auto* hello = seen ? std::get_if<wire::Hello>(&*seen) : nullptr) incarnation = hello->sender;
  if (const auto* sealed = seen ? std::get_if<wire::Sealed>(&*seen) : nullptr; sealed && attacker.chance(0.5)) {
    const wire::Note all_received = wire::Ack{.consumed = wire::kMaxWindowBytes, .received = wire::kMaxWindowBytes};
    return wire::Sealed{sealed->from_receiver, sealed->epoch, sealed->nonce + (1U << 20), wire::encode(all_received)};
  }
  const std::array<wire::Message, 4> messages{wire::Hello{incarnation, share, signature},
                                              wire::Welcome{incarnation, share, signature}, wire::Wake{incarnation},
                                              wire::Displaced{incarnation}};
  return attacker.any_of(messages);
}

}  // namespace

wire::SymbolsFrame forge(Attacker& attacker, wire::SymbolsFrame frame) {
  constexpr size_t kRewrittenBytes = 256;
  const MutableBytes payload = frame.symbols.payload.writable();
  attacker.random.fill(payload.last(std::min(payload.size(), kRewrittenBytes)));
  if (attacker.chance(0.25)) frame.generation.number += 1ULL << attacker.random.below(40);
  retag_with_own_key(attacker, frame);
  // The zero symbol satisfies every linear tag.
  if (attacker.chance(0.1)) {
    for (Buffer* part : {&frame.symbols.coefficients, &frame.symbols.tags, &frame.symbols.payload}) {
      std::ranges::fill(part->writable(), 0);
    }
  }
  return frame;
}

wire::SignedPlan forge(Attacker& attacker, wire::SignedPlan plan) {
  plan.plan.nonce = attacker.random.array<16>();
  plan.plan.issued.unix_s += 365 * 24 * 3600;
  for (wire::Edge& edge : plan.plan.edges) edge.symbols = UINT8_MAX;
  // The old signature is as dear to check as a new one, and costs nothing to make.
  if (attacker.chance(0.9)) return plan;
  if (attacker.chance(0.5)) plan.plan.vertices.front() = attacker.keyring.self();
  plan.signature = attacker.keyring.identity().sign(wire::kPlanPurpose, wire::signed_bytes(plan.plan));
  return plan;
}

wire::Envelope forge(Attacker& attacker, wire::Envelope envelope) {
  if (envelope.cargo == wire::Cargo::kMessage) envelope.body = wire::encode(harmful_message(attacker, envelope.body));
  if (attacker.chance(0.5)) envelope.stamp.count += 1ULL << attacker.random.below(40);
  if (attacker.chance(0.2)) envelope.stamp.sent.boot = static_cast<uint32_t>(attacker.random.next());
  // Its MACs are then truly those of the origin, which is this relay.
  if (attacker.chance(0.3)) envelope.route.front() = attacker.keyring.self();
  protocol::write_macs(attacker.keyring, envelope);
  return envelope;
}

wire::TraceReply forge(Attacker& attacker, wire::TraceReply reply) {
  reply.stamp.count += attacker.random.below(4);
  reply.layers = attacker.noise(attacker.random.below(wire::kMaxTraceReplyBytes + 1));
  return reply;
}

wire::PlanWanted forge(Attacker& attacker, wire::PlanWanted /*wanted*/) {
  return {static_cast<wire::PlanId>(attacker.random.next())};
}

Outgoing forge(Attacker& attacker, const Outgoing& model) {
  return {model.to,
          std::visit([&](auto frame) { return wire::encode(forge(attacker, std::move(frame))); }, model.parse())};
}

wire::SymbolsFrame make_useless(Attacker& attacker, wire::SymbolsFrame frame) {
  const size_t count = frame.symbols.count;
  Bytes factors(count);
  for (uint8_t& factor : factors) factor = 1 + attacker.random.below(UINT8_MAX);
  for (Buffer* part : {&frame.symbols.coefficients, &frame.symbols.tags, &frame.symbols.payload}) {
    Buffer multiples = Buffer::allocate(part->size());
    coding::RowList<uint8_t> out;
    coding::append_rows(out, multiples.writable(), count);
    field::kernels().combine({factors.data(), 1}, std::array{part->data()}, out, part->size() / count);
    *part = std::move(multiples);
  }
  return frame;
}

}  // namespace relaymesh::adversary
