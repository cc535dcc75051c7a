#pragma once

#include "custody/context.h"

namespace relaymesh::custody {

/// Makes this bank's signatures for one side of one session, and checks both banks'.
class Notary {
 public:
  Notary(const StoreContext& context, const Book& book) : context_(context), book_(book) { renew_epoch(); }

  /// For when the book's chain is replaced, so that a number may get another head.
  void renew_epoch() { epoch_ = context_.runtime.random().array<sizeof(Epoch)>(); }
  [[nodiscard]] Epoch epoch() const { return in_mesh(epoch_, context_.map->mesh); }
  [[nodiscard]] const crypto::PublicKey& public_key() const { return key().public_key(); }

  /// The head is one of the book's chain.
  [[nodiscard]] Signed sign(StatementKind claim, const Head& head) const;
  /// Whether the bank that the claim belongs to made it, with a key that is not revoked.
  [[nodiscard]] bool is_genuine(StatementKind claim, const Head& head, const Signed& signed_by) const;
  /// Whether both banks signed it, though their keys may since have been revoked.
  [[nodiscard]] bool is_known(const Head& head, const SignedHead& signatures) const;
  /// Whether this bank made it with the key that it signs with now.
  [[nodiscard]] bool is_current(StatementKind claim, const Head& head, const Signed& signed_by) const;
  [[nodiscard]] bool is_genuine(const Head& head, const SignedHead& signatures) const;

  struct Claimed {
    StatementKind claim = StatementKind::kSent;
    Head head;
    Signed signed_by;

    bool operator==(const Claimed& other) const {
      return claim == other.claim && head == other.head && signed_by == other.signed_by &&
             (claim != StatementKind::kStored || head.stops == other.head.stops);
    }
  };
  /// Checks these, off the loop if that is busy, and signs `to_store` as stored if there is one. While `then` runs,
  /// `is_genuine` and `sign` have those answers ready. No answer depends on it.
  void prepare(std::vector<Claimed> to_check, std::optional<Head> to_store, Task then);

  /// Nothing unless a signed head covers the batch. None past `through` is used.
  [[nodiscard]] Read<std::optional<Receipt>> receipt(uint64_t seq, uint64_t through = kMaxSeq) const;
  /// The same without `stopped`, whose cost has no bound.
  [[nodiscard]] Read<std::optional<Receipt>> bare_receipt(uint64_t seq, uint64_t through) const;

 private:
  [[nodiscard]] const crypto::Identity& key() const { return context_.credentials.current(*context_.map); }
  [[nodiscard]] Statement statement(StatementKind claim, const Head& head) const;
  [[nodiscard]] const network::Enrolment& enrolment(std::string_view bank) const;

  const StoreContext& context_;
  const Book& book_;
  Epoch epoch_{};

  struct Prepared {
    std::vector<Claimed> genuine;
    std::optional<Claimed> stored;
  };
  Prepared prepared_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::custody
