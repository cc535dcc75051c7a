#include "protocol/plans/live_plan.h"

#include <utility>

#include "coding/encoder.h"
#include "network/session_entry.h"

namespace relaymesh::protocol {
namespace {

constexpr Duration kTraceableFor = wire::kGenerationMemory / 2;
/// Each hop waits for a whole frame, so smaller ones get through sooner. Stripes lose next to nothing by it.
constexpr size_t kMostStripeFrameBytes = 320 << 10;
/// On slow links a generation is cut to what the plan carries in this time.
constexpr Duration kLongestGeneration = 60ms;
constexpr double kSmallGenerationBytes = 64 << 10;
/// On the slowest it is smaller still, since polls and traces wait behind each frame and would seem to go unanswered.
constexpr Duration kLongestSmallGeneration = 200ms;
constexpr double kLeastGenerationBytes = 4 << 10;
constexpr size_t kSealingBytes = 64;
/// Generations that a plan carries before its nodes are watched. Most of those of a hub's many small peers carry
/// only a few.
constexpr size_t kMostUnwatched = 16;
constexpr size_t kUnwatchedInAStep = 4;
constexpr size_t kStrangersInAStep = 64;

}  // namespace

size_t most_generation_bytes(const planner::Plan& plan, double bottleneck_mbps) {
  const auto bytes_in = [&](Duration time) { return bottleneck_mbps * 1e6 / 8 * to_seconds(time); };
  const double small = std::clamp(bytes_in(kLongestSmallGeneration), kLeastGenerationBytes, kSmallGenerationBytes);
  const double in_time = std::max(bytes_in(kLongestGeneration), small);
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
                                 crypto::SaltedAead cipher)
    : source_symbols_(plan.source_symbols), recoded_(plan.recoded), cipher_(cipher) {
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
  return coding::Geometry::holding(plain_bytes + crypto::SaltedAead::kOverheadBytes, source_symbols_, recoded_);
}

Buffer GenerationCoder::seal(const wire::GenerationHeader& header, std::vector<ByteView> plain,
                             const crypto::SaltedAead::Salt& salt) const {
  static constexpr std::array<uint8_t, coding::kMaxSourceSymbols> kZeros{};
  Buffer source = Buffer::allocate(header.geometry.source_bytes());
  size_t padding = source.size() - crypto::SaltedAead::kOverheadBytes;
  for (ByteView piece : plain) padding -= piece.size();
  plain.push_back(ByteView(kZeros).first(padding));
  cipher_.seal(header.number, plain, source.writable(), salt);
  return source;
}

std::vector<coding::Symbols> GenerationCoder::code_sealed(const wire::GenerationHeader& header, const Buffer& source,
                                                          Random& random) const {
  return coding::encode(source, header.geometry, wire::tagged_bytes(header), checkers_, outputs_, random);
}

LivePlan::LivePlan(Exchange& exchange, const network::Session& session, const planner::Plan& plan, const Epoch* epoch)
    : signed_at(exchange.context.now()),
      bottleneck_mbps(planner::bottleneck_mbps(exchange.context.network(), plan)),
      layout(lay_out(exchange.context.network(), session, plan, most_generation_bytes(plan, bottleneck_mbps),
                     std::bind_front(&NewsTable::latency, &exchange.news))) {
  NodeContext& context = exchange.context;
  Random& random = context.runtime.random();
  wire::Plan& laid = layout.plan;
  laid.nonce = random.array<16>();
  laid.epoch_tag = epoch != nullptr ? epoch->tag_for(laid.nonce) : random.array<8>();
  laid.issued = context.clock.read();
  laid.lifetime = epoch != nullptr ? wire::kPlanLifetime : wire::kProbeLifetime;
  if (const network::Session* terms = context.network().find_session(laid.vertices.front(), laid.vertices.back()))
    laid.session_entry = network::session_entry(*context.keyring.map(), *terms);
  installed = exchange.plans.install_own(laid);

  const crypto::Digest& hash = installed->facts.hash;
  coder = std::make_shared<GenerationCoder>(
      context.keyring, laid, hash, epoch != nullptr ? epoch->cipher_for(hash) : crypto::SaltedAead(random.array<32>()));
  const auto reach = wire::reachable_vertices(laid);
  for (const wire::Edge& edge : laid.edges) tags.push_back(reach[edge.to].size() + 1);
  if (epoch == nullptr) return;
  watch_ = [this, &news = exchange.news, session] {
    for (const NodeId node : std::span(layout.plan.vertices).subspan(1))
      watches_.push_back(news.watch(node, session.z, session.unit, session.policy));
  };
  watched_from_ = std::min(context.keyring.strangers() / kStrangersInAStep * kUnwatchedInAStep, kMostUnwatched);
  if (watched_from_ == 0) std::exchange(watch_, {})();
}

uint64_t LivePlan::take_number(Instant now) {
  while (!recent_.empty() && now - recent_.front() > kTraceableFor) recent_.pop_front();
  recent_.push_back(now);
  if (watch_ && numbered_ >= watched_from_) std::exchange(watch_, {})();
  return numbered_++;
}

std::optional<Instant> LivePlan::sent_at(uint64_t generation, Instant now) const {
  if (generation >= numbered_ || numbered_ - generation > recent_.size()) return std::nullopt;
  const Instant sent = recent_[recent_.size() - (numbered_ - generation)];
  return now - sent <= kTraceableFor ? std::optional(sent) : std::nullopt;
}

}  // namespace relaymesh::protocol
