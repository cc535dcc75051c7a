#pragma once

#include <functional>
#include <istream>

#include "custody/receipts/receipt_query.h"

// What a bank hands to its auditor. Lines of JSON: a header with the map's keys, and then for each of the bank's
// possible sessions some pages, each of receipts and the gateway's seal. docs/banks/auditing.md gives the fields.

namespace relaymesh::custody {

/// Each part is empty if it leaves nothing out. Days are in UTC, as `2027-01-31`, and the last is included.
struct BundleScope {
  /// A batch's id, or its file's name.
  std::string id;
  std::string first_day;
  std::string last_day;
  std::string channel;
};

struct BundleHeader {
  std::string bank;
  /// Empty for all.
  std::string peer;
  BundleScope scope;
  Bytes signed_map;
  /// Every page matched `scope.id` against files' names too, which a gateway of 0.4.1 does not.
  bool by_name = false;

  /// With its end of line.
  [[nodiscard]] std::string line() const;
  /// The other end of each session that the bundle must speak of, in its order. For each, what was sent comes first.
  [[nodiscard]] Result<std::vector<std::string>> peers() const;
};

/// The gateway's word that a page has all that it holds between two cursors.
struct Seal {
  /// The SHA-256 of the header's line.
  crypto::Digest bundle{};
  BundleScope scope;
  std::string peer;
  bool sent = false;
  /// Empty on a session's first page, and on its last.
  std::string after;
  std::string next;
  /// It had not compared chains with the peer since it started, so it may be on an old disk. Or it lacks the
  /// receipts of some batches, which may be in the scope.
  bool catching_up = false;
};

/// A page's lines.
std::string bundle_page(std::span<const Receipt> receipts, const Seal& seal, const crypto::Identity& key);

struct BundleReport {
  struct Session {
    std::string from;
    std::string to;
    uint64_t receipts = 0;
    uint64_t first_seq = 0;
    uint64_t last_seq = 0;
    /// How often a receipt's number does not follow the one before.
    uint64_t breaks = 0;
    bool catching_up = false;
    std::string channel;
    /// Batches that are void or in doubt. They have no receipts, and leave no breaks.
    uint64_t stopped = 0;

    [[nodiscard]] bool is_worth_telling() const { return receipts > 0 || stopped > 0 || catching_up; }
  };

  BundleHeader header;
  /// Of the map that the keys were judged by.
  uint64_t map_version = 0;
  WallTime map_signed_at;
  /// Those with a receipt or a doubt, once for each channel.
  std::vector<Session> sessions;
  /// Receipts and seals that are genuine, but under a revoked key. The first few, in words.
  uint64_t revoked = 0;
  std::vector<std::string> revocations;
};

/// Checks every line. `later_map` may be null. Otherwise the keys are judged by it, and not by the bundle's own map,
/// whose signer then need not be among `operator_keys`. `on_receipt` may be called for a bundle that then fails.
Result<BundleReport> verify_bundle(std::istream& lines, const network::OperatorKeys& operator_keys,
                                   const network::Map* later_map,
                                   const std::function<void(const Receipt&)>& on_receipt);

}  // namespace relaymesh::custody
