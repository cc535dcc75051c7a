#pragma once

#include "lab/banks/payload.h"
#include "lab/record.h"

// Receipts, checked as docs/contributors/storage.md describes them, with none of the code that makes them.

namespace relaymesh::lab {

using BankKey = std::array<uint8_t, 32>;

/// Checks the receipts of one session.
class ReceiptChecker {
 public:
  struct Bank {
    std::string name;
    BankKey key{};
  };

  ReceiptChecker(Bank from, Bank to) : from_(std::move(from)), to_(std::move(to)) {}

  /// Fills in what the receipt says and whether it is sound, but leaves its SHA-256 to `check_hashes`.
  void check(std::string_view receipt, uint64_t batch_bytes, Submission& submission, std::string_view channel = {});

 private:
  bool is_signed(const BankKey& key, std::string_view purpose, const std::string& message,
                 const std::string& signature);

  Bank from_;
  Bank to_;
  /// The last that was sound. A group of batches shares one.
  std::map<std::string_view, std::string> last_signed_;
};

/// Zero if it names none.
uint64_t seq_in(std::string_view receipt);

/// Checks each `unchecked_receipt`, on every core. `banks` has an entry for each node.
void check_receipts(const Workload& workload, std::span<const ReceiptChecker::Bank> banks,
                    std::span<Submission> submissions);

/// Hashes each batch that has a receipt, on every core. It is for after the run, which that would disturb.
void check_hashes(const Workload& workload, PayloadKind payload, std::span<Submission> submissions);

}  // namespace relaymesh::lab
