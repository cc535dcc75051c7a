#pragma once

#include <deque>

#include "protocol/epoch.h"
#include "protocol/hop/exchange.h"
#include "protocol/plans/layout.h"

namespace relaymesh::protocol {

/// Seals and codes the generations of one plan. Immutable, so any thread may use it.
class GenerationCoder {
 public:
  GenerationCoder(Keyring& keyring, const wire::Plan& plan, const crypto::Digest& hash, crypto::SaltedAead cipher);

  /// The geometry that holds this much plain text.
  [[nodiscard]] coding::Geometry geometry_for(size_t plain_bytes) const;
  /// One entry for each edge that leaves the sender.
  std::vector<coding::Symbols> code(const wire::GenerationHeader& header, std::vector<ByteView> plain,
                                    Random& random) const {
    return code_sealed(header, seal(header, std::move(plain), crypto::SaltedAead::draw_salt(random)), random);
  }
  /// Its two steps.
  [[nodiscard]] Buffer seal(const wire::GenerationHeader& header, std::vector<ByteView> plain,
                            const crypto::SaltedAead::Salt& salt) const;
  std::vector<coding::Symbols> code_sealed(const wire::GenerationHeader& header, const Buffer& source,
                                           Random& random) const;

 private:
  uint32_t source_symbols_;
  bool recoded_;
  crypto::SaltedAead cipher_;
  std::vector<coding::Checker> checkers_;
  std::vector<coding::Output> outputs_;
};

/// A plan that is signed and installed at its sender. Its nonce is its own, so each generation number names one
/// byte string for ever.
struct LivePlan {
  /// Without an epoch it is a probe, which the receiver counts and discards. Any other has its nodes watched: at
  /// once, or at one of many small banks when it has been used enough to pay for that.
  LivePlan(Exchange& exchange, const network::Session& session, const planner::Plan& plan, const Epoch* epoch);

  [[nodiscard]] wire::PlanId id() const { return installed->facts.id; }
  [[nodiscard]] Station& station() const { return installed->stations.front(); }

  /// Numbers a generation that is sent now.
  uint64_t take_number(Instant now);
  /// Nothing once it is too old to trace.
  [[nodiscard]] std::optional<Instant> sent_at(uint64_t generation, Instant now) const;
  [[nodiscard]] Instant last_sent() const { return recent_.empty() ? Instant() : recent_.back(); }
  /// Whether relays may still know of its last generation.
  [[nodiscard]] bool is_remembered(Instant now) const {
    return !recent_.empty() && now - recent_.back() <= wire::kGenerationMemory;
  }

  Instant signed_at;
  bool is_retired = false;  ///< It may be spoilt, so the next generation gets a new nonce.
  double bottleneck_mbps;
  Layout layout;
  /// For each edge, the tags that each of its symbols carries.
  std::vector<uint32_t> tags;
  std::shared_ptr<InstalledPlan> installed;
  std::shared_ptr<const GenerationCoder> coder;

 private:
  Task watch_;
  uint64_t watched_from_ = 0;  ///< A generation's number.
  std::vector<std::shared_ptr<void>> watches_;
  uint64_t numbered_ = 0;
  std::deque<Instant> recent_;
};

/// The most of a stream that any generation holds.
inline constexpr size_t kMaxGenerationBytes = 2 << 20;
/// The most that one holds on this plan.
size_t most_generation_bytes(const planner::Plan& plan, double bottleneck_mbps);

}  // namespace relaymesh::protocol
