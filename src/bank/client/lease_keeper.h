#pragma once

#include "bank/client/client.h"
#include "base/threads.h"

namespace relaymesh::bank {

/// A lease on an inbox that this process has taken.
struct HeldLease {
  PeerChannel peer;
  std::string collector;
  uint64_t number = 0;
  Duration term{};
  /// The last batch that may have been handed over under it.
  uint64_t through = 0;
  /// For its claims. Zero leaves the gateway's as it is.
  uint64_t stamp = 0;
  /// Its collector has claimed batches, and has yet to say how far it came.
  bool is_handing_over = false;

  enum class Act : uint8_t { kRenew, kClaim, kRelease };
  Result<Answer> tell(Client& client, Act act) const;
};

/// Renews a process's leases from a thread of its own, so that a long download or a slow importer loses none. It
/// releases them when it is destroyed, or when a signal asks the process to stop. Nothing but the next collector's wait
/// depends on either. Thread-safe.
class LeaseKeeper {
 public:
  static Result<std::unique_ptr<LeaseKeeper>> start(const io::HttpClientOptions& gateway);
  LeaseKeeper(const LeaseKeeper&) = delete;
  LeaseKeeper& operator=(const LeaseKeeper&) = delete;
  ~LeaseKeeper();

  /// Terms grow with the inboxes in this answer of `GET /v1/peers`, so that a hub's renewals stay few.
  void expect(const boost::json::value& peers);
  [[nodiscard]] Duration term() const;

  /// Adds the lease, or brings it up to date. Once the process is stopping, this never returns.
  void keep(const HeldLease& lease);
  void forget(const PeerChannel& peer);
  /// False once the gateway has said that the lease has ended.
  [[nodiscard]] bool keeps(const PeerChannel& peer) const;

 private:
  struct Shared;

  LeaseKeeper();

  std::shared_ptr<Shared> shared_;
  /// Holds a `StopGuard` until the leases are released, or the gateway is too slow.
  std::jthread watcher_;
};

}  // namespace relaymesh::bank
