#pragma once

#include <sys/types.h>

#include "lab/board.h"
#include "lab/layout.h"

namespace relaymesh::lab {

/// The processes of this host's nodes. They end with this object, and with the thread that started them.
class Processes {
 public:
  struct Exit {
    NodeId slot{};
    bool killed = false;  ///< By SIGKILL or SIGTERM, which only someone outside the node sends.
    std::string how;
  };

  /// Nodes send their observations to `socket`.
  Processes(const Layout& layout, const Board& board, const Descriptor& socket, const MeshOptions& options);
  Processes(const Processes&) = delete;
  Processes& operator=(const Processes&) = delete;
  ~Processes() { kill(layout_.local_slots()); }

  /// Does nothing if it is running.
  Status start(NodeId slot);
  /// Makes the bank's group on its first member's disk, blocking.
  Status create_group(NodeId bank);
  /// Returns once they are gone.
  void kill(std::span<const NodeId> slots);
  void signal(NodeId slot, int number) const;
  /// Those that ended other than by `kill`, since the last call.
  std::vector<Exit> reap();

  [[nodiscard]] bool running(NodeId slot) const { return entries_[index(slot)].running; }
  /// Its latest.
  [[nodiscard]] pid_t pid(NodeId slot) const { return entries_[index(slot)].pid; }
  /// These two cover all the processes that the slot has had.
  [[nodiscard]] double cpu_seconds(NodeId slot) const;
  [[nodiscard]] double peak_rss_mb(NodeId slot) const;

 private:
  struct Entry {
    pid_t pid = 0;
    bool running = false;
    double past_cpu_seconds = 0;
    double past_peak_rss_mb = 0;
  };

  /// Returns its wait status.
  int bury(Entry& entry);

  const Layout& layout_;
  const Board& board_;
  const MeshOptions& options_;
  std::filesystem::path program_;
  std::vector<Entry> entries_;
  std::vector<Descriptor> inherited_;
};

/// Of a running process, or zero.
double cpu_seconds_of(pid_t pid);
/// A line of /proc/PID/status that is in kB, or zero.
double status_mb(pid_t pid, std::string_view field);

}  // namespace relaymesh::lab
