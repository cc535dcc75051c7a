#pragma once

#include "bank/client/cursor.h"
#include "bank/client/lease_keeper.h"

namespace relaymesh::bank {

/// One collector's side of the lease on its inbox. It hands over no batch that it has not claimed under that.
///
/// The collector's name is kept in its private folder, and is bound to that folder, so a copy is another collector.
/// Each claim bears a stamp that the cursor has saved, so a cursor that has gone back does not know the last one.
/// Behind a proxy that has never passed a lease there is none, and every claim then succeeds.
class Lease {
 public:
  /// As in the answer that grants a lease.
  struct Grant {
    uint64_t others_through = 0;
    uint64_t others_stamp = 0;
    uint64_t claimed_through = 0;
    uint64_t claimed_stamp = 0;
    uint64_t lost_through = 0;
  };

  Lease(LeaseKeeper& keeper, Client& client, PeerChannel peer, const std::filesystem::path& own_folder);

  /// Fails while another collector has the inbox. It gives the grant until `accept` is called, and then nothing for as
  /// long as the lease stands. The bank has the batches through `uncollected` from this collector already.
  Result<std::optional<Grant>> take(uint64_t uncollected, const Turn& turn);
  void accept() { grant_.reset(); }
  /// Its grant is accepted, and no request has been refused since.
  [[nodiscard]] bool is_held() const { return held_.number > 0 && !grant_; }
  /// As far as this process has heard.
  [[nodiscard]] bool stands() const { return is_held() && keeper_.keeps(held_.peer); }
  [[nodiscard]] const std::string& collector() const { return held_.collector; }
  /// The last that the gateway is known to have for this name.
  [[nodiscard]] uint64_t stamp() const { return stamp_at_gateway_; }
  /// False if the lease has ended.
  Result<bool> claim(uint64_t through, uint64_t stamp);
  /// Repeats the last claim under another stamp, if the gateway can be told.
  void restamp(uint64_t stamp);
  /// Takes back the last claim beyond this batch, which was the last to be handed over.
  void take_back_after(uint64_t seq);
  /// Follows each claim, once the gateway has been told what is collected. A signal that stops the process waits for
  /// it.
  void end_hand_over();
  /// Lets another collector begin at once.
  void release();
  /// Another private folder has taken the place of this one's, with a name and a history of its own.
  void start_afresh();

  /// Adds the fence to a collection.
  void quote(boost::json::object& body) const;
  /// Heeds a refusal of a request that quoted the lease.
  void note(const Answer& answer);

  /// Whether the last `take` met another collector, and whether that has since shown that it runs.
  enum class Rival : uint8_t { kNone, kSilent, kRunning };
  [[nodiscard]] Rival rival() const;

 private:
  using Clock = std::chrono::steady_clock;

  Status keep_name();
  Status ask(uint64_t uncollected, const Turn& turn);
  void note_rival(const Answer& refusal);

  LeaseKeeper& keeper_;
  Client& client_;
  std::filesystem::path name_file_;
  /// Its number is zero while there is none.
  HeldLease held_;
  /// `held_.through` before the last claim.
  uint64_t handed_before_ = 0;
  uint64_t stamp_at_gateway_ = 0;
  bool has_had_one_ = false;
  std::optional<Grant> grant_;
  /// The other collector's lease.
  uint64_t awaited_ = 0;
  Rival rival_ = Rival::kNone;
  /// When that would run out, by the first refusal.
  Clock::time_point rivals_end_;
  /// The last refusal stands until then, and so does the lack of leases.
  Status last_try_;
  Clock::time_point next_try_;
};

}  // namespace relaymesh::bank
