#include "protocol/plans/live_plan.h"

#include "coding/encoder.h"

namespace relaymesh::protocol {
namespace {

constexpr Duration kTraceableFor = wire::kGenerationMemory / 2;
/// Each hop waits for a whole frame, so smaller ones get through sooner. Stripes lose next to nothing by it.
constexpr size_t kMostStripeFrameBytes = 320 << 10;
/// On slow links a generation is cut to what the plan carries in this time.
constexpr Duration kLongestGeneration = 60ms;
constexpr size_t kLeastGenerationBytes = 64 << 10;
constexpr size_t kSealingBytes = 64;

}  // namespace

size_t most_generation_bytes(const planner::Plan& plan, double bottleneck_mbps) {
  const double in_time =
      std::max(bottleneck_mbps * 1e6 / 8 * to_seconds(kLongestGeneration), double{kLeastGenerationBytes});
  size_t most = static_cast<size_t>(std::min(in_time, double{kMaxGenerationBytes}));
  for (const planner::Stripe& stripe : plan.stripes) {
    most = std::min(most, kMostStripeFrameBytes * plan.source_symbols / stripe.symbols);
  }
  for (const planner::PlanLink& link : plan.links) {
    most = std::min(most, wire::kMaxFrameBytes * 3 / 4 * plan.source_symbols / std::max(link.symbols, 1U));
  }
  return std::min(most, plan.source_symbols * coding::kMaxSymbolBytes - kSealingBytes);
}

GenerationCoder::GenerationCoder(Keyring& keyring, const wire::Plan& plan, const crypto::Digest& hash,
                                 crypto::Aead cipher)
    : source_symbols_(plan.source_symbols), cipher_(std::move(cipher)) {
  // Every vertex but the sender checks, so a checker's place is its vertex's less one.
  auto reach = wire::reachable_vertices(plan);
  for (size_t vertex = 1; vertex < plan.vertices.size(); ++vertex) {
    const auto& secrets = keyring.secrets(plan.vertices[vertex]);
    for (uint16_t& covered : reach[vertex]) --covered;
    checkers_.push_back(
        {coding::TagKey(tag_key(secrets.empty() ? crypto::Key{} : secrets.front(), hash, vertex)), reach[vertex]});
  }
  for (const wire::Edge& edge : plan.edges) {
    if (edge.from != 0) continue;
    coding::Output& output = outputs_.emplace_back(coding::Output{edge.symbols, reach[edge.to]});
    output.tags.insert(output.tags.begin(), edge.to - 1);
  }
}

coding::Geometry GenerationCoder::geometry_for(size_t plain_bytes) const {
  const size_t sealed_bytes = plain_bytes + crypto::Aead::kOverheadBytes;
  return {source_symbols_, static_cast<uint32_t>((sealed_bytes + source_symbols_ - 1) / source_symbols_)};
}

std::vector<coding::Symbols> GenerationCoder::code(const wire::GenerationHeader& header, std::vector<ByteView> plain,
                                                   Random& random) const {
  static constexpr std::array<uint8_t, coding::kMaxSourceSymbols> kZeros{};
  Buffer source = Buffer::allocate(size_t{header.geometry.source_symbols} * header.geometry.symbol_bytes);
  size_t padding = source.size() - crypto::Aead::kOverheadBytes;
  for (ByteView piece : plain) padding -= piece.size();
  plain.push_back(ByteView(kZeros).first(padding));
  cipher_.seal(header.number, {}, plain, source.writable());
  return coding::encode(source, header.geometry, wire::tagged_bytes(header), checkers_, outputs_, random);
}

LivePlan::LivePlan(Exchange& exchange, const network::Session& session, const planner::Plan& plan, const Epoch* epoch)
    : signed_at(exchange.context.now()),
      bottleneck_mbps(planner::bottleneck_mbps(exchange.context.network(), plan)),
      layout(lay_out(exchange.context.network(), session, plan, most_generation_bytes(plan, bottleneck_mbps))) {
  Context& context = exchange.context;
  Random& random = context.runtime.random();
  wire::Plan& laid = layout.plan;
  laid.nonce = random.array<16>();
  laid.epoch_tag = epoch != nullptr ? epoch->tag_for(laid.nonce) : random.array<8>();
  laid.expires_unix_s =
      std::max<int64_t>((context.runtime.wall_time() + wire::kPlanLifetime).time_since_epoch() / 1s, 0);
  laid.reserved_kbps = static_cast<uint32_t>(std::min(session.mbps * 1e3, double{UINT32_MAX}));
  installed = exchange.plans.install_own(laid);

  const crypto::Digest& hash = installed->facts.hash;
  coder = std::make_shared<GenerationCoder>(
      context.keyring, laid, hash, epoch != nullptr ? epoch->cipher_for(hash) : crypto::Aead(random.array<32>()));
  const auto reach = wire::reachable_vertices(laid);
  for (const wire::Edge& edge : laid.edges) tags.push_back(reach[edge.to].size() + 1);
}

uint64_t LivePlan::take_number(Instant now) {
  while (!recent_.empty() && now - recent_.front() > kTraceableFor) recent_.pop_front();
  recent_.push_back(now);
  return numbered_++;
}

std::optional<Instant> LivePlan::sent_at(uint64_t generation, Instant now) const {
  if (generation >= numbered_ || numbered_ - generation > recent_.size()) return std::nullopt;
  const Instant sent = recent_[recent_.size() - (numbered_ - generation)];
  return now - sent <= kTraceableFor ? std::optional(sent) : std::nullopt;
}

}  // namespace relaymesh::protocol
