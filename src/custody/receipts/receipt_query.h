#pragma once

#include "custody/receipts/receipt.h"

namespace relaymesh::custody {

/// A place among one session's receipts. Numbers start again in a new era, as after a fork.
struct ReceiptCursor {
  uint64_t era = 0;
  uint64_t seq = 0;

  auto operator<=>(const ReceiptCursor&) const = default;
};

struct ReceiptFilter {
  /// A batch's id, or its file's name. Empty for any.
  std::string id;
  /// If given, `id` is the value of this property instead.
  std::string property;
  /// Of `Receipt::filed_at`, which is zero in a receipt of version 1. The end is left out.
  SigningTime from;
  SigningTime until = SigningTime::max();

  [[nodiscard]] bool meets(SigningTime earliest, SigningTime latest) const {
    return latest >= from && earliest < until;
  }
};

struct ReceiptPage {
  /// There may be none, though more follow.
  std::vector<Receipt> receipts;
  /// Nothing on the last page.
  std::optional<ReceiptCursor> next;
  /// Just before these, or among them, are batches that may be of the period, and whose receipts this disk lacks.
  bool has_gap = false;
};

}  // namespace relaymesh::custody
