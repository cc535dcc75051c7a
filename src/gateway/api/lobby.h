#pragma once

#include <algorithm>
#include <list>
#include <map>

#include "base/runtime.h"
#include "protocol/reports.h"

namespace relaymesh::gateway {

/// How long an upload sits out a doubt. In a mesh that lags, the tests that end a needless one are late too, so it
/// stays for those even past its own `wait`.
class Patience {
 public:
  explicit Patience(Instant until) : until_(until) {}

  void on_gone() { is_gone_ = true; }
  /// Asked from when the upload first meets a doubt.
  bool has_run_out(Duration lag, Instant now) {
    doubted_ = std::min(doubted_, now);
    lag_ = std::max(lag_, lag);
    return is_gone_ || now >= std::max(until_, doubted_ + std::min(kLags * lag_, kMostForLag));
  }
  [[nodiscard]] Duration wait_left(Instant now) const { return is_gone_ ? 0s : std::max<Duration>(until_ - now, 0s); }

 private:
  static constexpr int kLags = 8;
  static constexpr Duration kMostForLag = 5s;

  Instant until_;
  Instant doubted_ = Instant::max();
  Duration lag_{};
  bool is_gone_ = false;
};

/// Where whole uploads wait while it is not known whether their session can send. Each peer's leave in the order that
/// they came, but for those that give up.
class Lobby {
 public:
  using Intake = protocol::Intake;

  struct Guest {
    /// Asked only while the cut is in doubt. Nobody gives up on a routine check.
    std::function<bool()> gives_up;
    /// Runs once, and never with `kWaiting`. That may be inside `enter`.
    std::function<void(Intake)> go_on;
  };

  Lobby(Runtime& runtime, std::function<Intake(NodeId)> intake)
      : intake_(std::move(intake)), timer_(runtime, [this] { look_again(); }) {}

  void enter(NodeId peer, Guest guest) {
    lines_[peer].push_back(std::move(guest));
    let_through(peer);
  }
  [[nodiscard]] bool has_guests_for(NodeId peer) const { return lines_.contains(peer) && !lines_.at(peer).empty(); }
  /// The peer's line may be able to move.
  void wake(NodeId peer) {
    if (lines_.contains(peer)) timer_.set_within(0s);
  }

 private:
  /// For doubts, and for those that give up.
  static constexpr Duration kLookAgain = 100ms;

  void look_again() {
    for (const auto& [peer, line] : lines_) let_through(peer);
    std::erase_if(lines_, [](const auto& entry) { return entry.second.empty(); });
  }
  void let_through(NodeId peer) {
    std::list<Guest>& line = lines_[peer];
    while (!line.empty()) {
      const Intake intake = intake_(peer);
      const auto next = intake == Intake::kChecking
                            ? std::ranges::find_if(line, [](const Guest& guest) { return guest.gives_up(); })
                            : line.begin();
      if (intake == Intake::kWaiting || next == line.end()) return timer_.set_within(kLookAgain);
      const Guest guest = std::move(*next);
      line.erase(next);
      guest.go_on(intake);
    }
  }

  std::function<Intake(NodeId)> intake_;
  std::map<NodeId, std::list<Guest>> lines_;
  Timer timer_;
};

}  // namespace relaymesh::gateway
