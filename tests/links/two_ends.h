#pragma once

#include <functional>
#include <map>

#include "base/random.h"
#include "link/core/connection.h"
#include "links/tcp_flow.h"

namespace relaymesh::io {

/// One direction of a path, in virtual time.
struct Way {
  Duration latency = 20ms;
  double mbps = 1000;
  /// How much waits at the bottleneck. A policer has a bucket of that size, and no queue.
  Duration queue = 50ms;
  bool polices = false;
  double loss = 0;
  double duplicates = 0;
  double reordered = 0;  ///< These come `late`.
  Duration late = 3ms;
  Duration jitter{};  ///< Each waits up to so much longer, and none overtakes it.
  size_t mtu = 1500;
  bool loses_trains = false;
  /// May change or drop each datagram that has survived.
  std::function<bool(Bytes&)> tamper;

  uint64_t ip_bytes = 0;
  std::map<int64_t, uint64_t> bytes_by_ms;
  Instant free_at;
  Instant last_due;
};

/// Two connections, the path between them, and a virtual clock. End 0 sends numbered frames to end 1.
class TwoEnds {
 public:
  static constexpr crypto::Key kKeys[2] = {{1}, {2}};

  explicit TwoEnds(double rented_mbps = 1000, Duration latency = 20ms);

  /// Offers frames at this rate, as far as the link takes them, and checks each that arrives.
  void run(Duration time, double mbps = 0, size_t frame_bytes = 50'000);
  /// What arrives while the link is offered this much, in Mbit/s.
  double carried_mbps(Duration time, double mbps = 1e5, size_t frame_bytes = 50'000);
  /// Runs until all that was sent has arrived.
  [[nodiscard]] bool drain(Duration limit = 20s);
  void send(size_t frame_bytes);
  /// A datagram from outside.
  void inject(size_t to, ByteView datagram);

  [[nodiscard]] Connection& end(size_t which) { return *ends_[which]; }
  [[nodiscard]] const LinkAccount& account(size_t which) const { return accounts_[which]; }
  /// IP bytes both ways, for each byte of a frame.
  [[nodiscard]] double bill() const;
  [[nodiscard]] wire::LinkMeasures measures() const { return ends_[0]->measures(now); }

  Instant now = Instant(1000s);
  std::array<Way, 2> ways;           ///< By the end that sends.
  std::optional<double> taken_mbps;  ///< If end 1 is slow to take its frames.
  /// Each end waits up to so long for a processor, and then has it for up to that share of it.
  Duration waits_for_processor{};
  double share_of_processor = 0.1;
  /// It is the end's whole machine that waits, so datagrams are stamped only when that runs again.
  bool machines_wait = false;
  std::vector<TcpFlow> downloads;  ///< They share the way from end 0.
  Random random = Random::from_seed(1);
  uint64_t sent_frames = 0;
  uint64_t sent_bytes = 0;
  uint64_t modelled_bytes = 0;  ///< What wire::ip_bytes says of them.
  uint64_t arrived_frames = 0;
  uint64_t arrived_bytes = 0;
  std::optional<std::vector<Bytes>> returned;  ///< The frames that end 0 has had, if it may have any.

  /// As an earlier connection of the link may have.
  void spend_all_repairs() { accounts_[0].repairs.spend({}, accounts_[0].repairs.level({})); }

 private:
  /// When a packet of this size arrives, if it does.
  std::optional<Instant> cross(Way& way, size_t ip_bytes);
  /// Returns when it next has work.
  Instant run_end(size_t which);
  void carry(size_t from, const Datagrams& datagrams);
  void take_frames(size_t to);

  LinkTerms terms_;
  std::array<LinkAccount, 2> accounts_;
  std::array<std::unique_ptr<Connection>, 2> ends_;
  std::array<bool, 2> closed_{};
  struct Process {
    Instant runs_from;
    Instant runs_until;
    std::vector<std::pair<Instant, Bytes>> unread;
  };
  std::array<Process, 2> processes_;
  std::multimap<Instant, std::pair<size_t, Bytes>> flying_;
  std::deque<Buffer> expected_;
  Instant takes_at_;
  Buffer pool_;
};

}  // namespace relaymesh::io
