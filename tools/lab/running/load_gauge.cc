#include "lab/running/load_gauge.h"

#include <unistd.h>

#include <fstream>
#include <thread>

// proc_stat(5), proc_pid_stat(5) and the kernel's scheduler/sched-stats.rst describe the files that this reads.

namespace relaymesh::lab {
namespace {

/// Seconds since the thread began.
struct ThreadTimes {
  bool uses_disk = false;
  double user = 0;
  double kernel = 0;
  double queued = 0;
};
using Threads = std::map<std::string, ThreadTimes>;

double seconds_of_ticks(double ticks) { return ticks / static_cast<double>(sysconf(_SC_CLK_TCK)); }

ThreadTimes read_thread(const std::filesystem::path& folder) {
  constexpr int kFieldsFromStateToUserTime = 11;
  std::ifstream stat(folder / "stat");
  std::string name;
  std::string skipped;
  std::getline(stat, name, ')');
  for (int field = 0; field < kFieldsFromStateToUserTime; ++field) stat >> skipped;
  double user = 0;
  double kernel = 0;
  double queued_ns = 0;
  stat >> user >> kernel;
  std::ifstream(folder / "schedstat") >> skipped >> queued_ns;
  return {name.ends_with("(disk"), seconds_of_ticks(user), seconds_of_ticks(kernel), queued_ns / 1e9};
}

Threads read_threads(pid_t pid) {
  Threads threads;
  std::error_code error;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), error);
       !error && task != std::filesystem::directory_iterator(); task.increment(error)) {
    threads[task->path()] = read_thread(task->path());
  }
  return threads;
}

/// In seconds since the host began, where a load has cores.
HostLoad read_host() {
  std::string label;
  std::array<double, 8> ticks{};
  std::ifstream stat("/proc/stat");
  stat >> label;
  for (double& count : ticks) stat >> count;
  const auto [user, nice, system, idle, iowait, irq, softirq, steal] = ticks;
  return {std::thread::hardware_concurrency(), seconds_of_ticks(user + nice), seconds_of_ticks(system + irq + softirq),
          seconds_of_ticks(iowait), seconds_of_ticks(steal)};
}

NodeLoad load_between(NodeId node, const Threads& before, const Threads& after, double seconds) {
  NodeLoad load{node};
  for (const auto& [id, now] : after) {
    const ThreadTimes then = before.contains(id) ? before.at(id) : ThreadTimes();
    const double user = std::max(0.0, now.user - then.user) / seconds;
    const double kernel = std::max(0.0, now.kernel - then.kernel) / seconds;
    const double queued = std::max(0.0, now.queued - then.queued) / seconds;
    (now.uses_disk ? load.storing : load.computing) += user;
    (now.uses_disk ? load.storing : load.sending) += kernel;
    load.queued += queued;
    if (user + kernel <= load.busiest_running) continue;
    load.busiest_running = user + kernel;
    load.busiest_queued = queued;
  }
  return load;
}

}  // namespace

struct LoadGauge::Reading {
  double at_ms = 0;
  HostLoad host;
  std::map<NodeId, Threads> slots;
};

LoadGauge::LoadGauge(Mesh& mesh, double until_ms) : mesh_(mesh), timer_(mesh.loop(), [this] { read(); }) {
  read();
  timer_.set(mesh.board().instant(until_ms));
}

void LoadGauge::read() {
  std::map<NodeId, pid_t> pids;
  for (const NodeId slot : mesh_.layout().local_slots()) {
    if (has_links(mesh_.layout().berth(slot).role)) pids[slot] = mesh_.processes().pid(slot);
  }
  auto reading = std::make_shared<Reading>(Reading{mesh_.board().now_ms(), read_host()});
  const auto look = [reading, pids = std::move(pids)] {
    for (const auto& [slot, pid] : pids) reading->slots[slot] = read_threads(pid);
  };
  mesh_.loop().offload(Work::kDiskInTurn, look, lifetime_.guard([this, reading] { readings_.push_back(reading); }));
}

HostLoad LoadGauge::load() const {
  constexpr double kLeastSeconds = 0.01;
  const Reading& before = *readings_.front();
  const Reading& after = *readings_.back();
  const double seconds = std::max(kLeastSeconds, (after.at_ms - before.at_ms) / 1e3);
  HostLoad load{after.host.cores};
  for (const auto part : {&HostLoad::user, &HostLoad::kernel, &HostLoad::awaiting_disk, &HostLoad::stolen}) {
    load.*part = (after.host.*part - before.host.*part) / seconds;
  }
  for (const auto& [slot, threads] : after.slots) {
    load.nodes.push_back(load_between(mesh_.layout().berth(slot).node, before.slots.at(slot), threads, seconds));
  }
  return load;
}

}  // namespace relaymesh::lab
