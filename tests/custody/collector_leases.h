#pragma once

#include "custody/inbox/collector_lease.h"
#include "custody/two_banks.h"

namespace relaymesh::testing {

using custody::LeaseGrant;
using custody::LeaseId;
using custody::LeaseStatus;

class CollectorLeases : public ::testing::Test, public TwoBanks {
 protected:
  using Taken = std::variant<LeaseGrant, LeaseStatus>;
  static constexpr Duration kTerm = 10s;

  CollectorLeases() { put_all({"a", "b", "c", "d"}); }

  custody::CollectorLease& lease() { return beta->collector_lease(kAlpha); }

  custody::Outcome<Taken> ask(const std::string& collector, uint64_t after = 0, std::optional<uint64_t> through = 0) {
    return await<Taken>([&](auto reply) { lease().take({collector, kTerm, through, after}, reply); });
  }
  LeaseGrant take(const std::string& collector, uint64_t after = 0) {
    return std::get<LeaseGrant>(ask(collector, after).value());
  }
  /// As a collector with a position of its own does.
  LeaseGrant resume(const std::string& collector) {
    const custody::LeaseRequest request{.collector = collector, .term = kTerm, .through = 0, .stamp = 1};
    return std::get<LeaseGrant>(await<Taken>([&](auto reply) { lease().take(request, reply); }).value());
  }
  bool must_wait(const std::string& collector, uint64_t after = 0) {
    return std::holds_alternative<LeaseStatus>(ask(collector, after).value());
  }
  bool claim(const LeaseId& id, uint64_t through) { return renew(id, {through}).value(); }
  custody::Outcome<bool> renew(const LeaseId& id, custody::Reach reach) {
    return await<bool>([&](auto reply) { lease().renew(id, reach, reply); });
  }
  bool release(const LeaseId& id, uint64_t through) {
    return await<bool>([&](auto reply) { lease().release(id, through, reply); }).value();
  }
  custody::Outcome<bool> may_collect(const LeaseId& id) {
    return await<bool>([&](auto reply) { lease().before_collection(id, reply); });
  }
  /// A whole run of one collector. Gives what it was told of the others.
  custody::Reach hand_over(const std::string& collector, uint64_t through) {
    const LeaseGrant grant = take(collector);
    EXPECT_TRUE(claim({grant.number, collector}, through));
    EXPECT_TRUE(release({grant.number, collector}, through));
    return grant.others;
  }
  void form_group() {
    beta.options.era = custody::Era{1, false};
    restart(beta);
    connect();
    beta.options.takes_over_live_store = true;
  }
  void fail_over() {
    restart(beta);
    connect();
  }
  SimulatedDisk::Image back_up() {
    time.run_for(3s);
    return beta.disk.snapshot();
  }
  void go_back_to(const SimulatedDisk::Image& image) {
    restart(beta, image);
    connect();
  }
};

}  // namespace relaymesh::testing
