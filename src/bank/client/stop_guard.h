#pragma once

namespace relaymesh::bank {

/// Puts off SIGHUP, SIGINT, SIGQUIT and SIGTERM while it lasts, so that only a kill or a loss of power interrupts its
/// work. Any thread may hold one, though not two. The last one to go ends the process, as the signal would have.
class StopGuard {
 public:
  /// Until this is called, a guard does nothing. A signal that is ignored stays so.
  static void catch_signals();
  [[nodiscard]] static bool is_stop_asked();

  /// It never returns once a stop has been asked for.
  StopGuard();
  StopGuard(const StopGuard&) = delete;
  StopGuard& operator=(const StopGuard&) = delete;
  ~StopGuard();
};

}  // namespace relaymesh::bank
