#pragma once

#include "crypto/hash.h"
#include "protocol/receiving/credit.h"
#include "wire/messages.h"

namespace relaymesh::protocol {

/// What has come of the generations that are overdue and cannot be decoded, as after more than z failures. Most of
/// each is usually here, so its sender need only fill in the rest. Losing one costs a whole resend, and no more.
class Partials {
 public:
  /// By then it has been sent again.
  static constexpr Duration kKeptFor = 3s;

  struct Generation {
    wire::Partial name;
    crypto::Digest plan_hash{};
    std::vector<coding::Symbols> symbols;
    Instant expires;
  };

  Partials(Runtime& runtime, CreditPool& pool);

  /// Replaces what was kept of the same generation. Keeps nothing if there is no room.
  void keep(wire::PlanId plan, const crypto::Digest& plan_hash, uint64_t generation,
            std::vector<coding::Symbols> symbols);
  std::optional<Generation> take(wire::PlanId plan, uint64_t generation);
  [[nodiscard]] std::vector<wire::Partial> names() const;

 private:
  [[nodiscard]] uint64_t held_bytes() const;
  void tidy();

  Runtime& runtime_;
  SharedBudget::Share share_;
  std::vector<Generation> generations_;  ///< Oldest first.
  Timer timer_;
};

}  // namespace relaymesh::protocol
