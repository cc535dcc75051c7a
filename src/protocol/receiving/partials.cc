#include "protocol/receiving/partials.h"

#include "coding/decoder.h"

namespace relaymesh::protocol {
namespace {

uint64_t bytes_of(std::span<const coding::Symbols> all) {
  uint64_t bytes = 0;
  for (const coding::Symbols& symbols : all)
    bytes += symbols.coefficients.size() + symbols.tags.size() + symbols.payload.size();
  return bytes;
}

}  // namespace

Partials::Partials(Runtime& runtime, CreditPool& pool)
    : runtime_(runtime), share_(pool.partials), timer_(runtime, [this] { tidy(); }) {}

void Partials::keep(wire::PlanId plan, const crypto::Digest& plan_hash, uint64_t generation,
                    std::vector<coding::Symbols> symbols) {
  take(plan, generation);
  const uint32_t rank = coding::rank(symbols);
  if (rank == 0 || generations_.size() == wire::kMaxPartials || held_bytes() + bytes_of(symbols) > share_.most_bytes())
    return;
  const uint32_t lacking = symbols.front().geometry.source_symbols - rank;
  generations_.push_back({{plan, generation, lacking}, plan_hash, std::move(symbols), runtime_.now() + kKeptFor});
  tidy();
}

std::optional<Partials::Generation> Partials::take(wire::PlanId plan, uint64_t generation) {
  const auto found = std::ranges::find_if(generations_, [&](const Generation& kept) {
    return kept.name.plan == plan && kept.name.generation == generation;
  });
  if (found == generations_.end()) return std::nullopt;
  Generation taken = std::move(*found);
  generations_.erase(found);
  tidy();
  return taken;
}

std::vector<wire::Partial> Partials::names() const {
  std::vector<wire::Partial> names(generations_.size());
  std::ranges::transform(generations_, names.begin(), &Generation::name);
  return names;
}

uint64_t Partials::held_bytes() const {
  uint64_t bytes = 0;
  for (const Generation& kept : generations_) bytes += bytes_of(kept.symbols);
  return bytes;
}

void Partials::tidy() {
  std::erase_if(generations_, [&](const Generation& kept) { return kept.expires <= runtime_.now(); });
  share_.hold(held_bytes());
  if (!generations_.empty()) timer_.set_by(generations_.front().expires);
}

}  // namespace relaymesh::protocol
