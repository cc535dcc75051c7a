#include "lab/gauge.h"

#include <sys/stat.h>
#include <unistd.h>

#include "io/log.h"
#include "node/settings.h"

namespace relaymesh::lab {
namespace {

namespace fs = std::filesystem;

constexpr Duration kCountSocketsEvery = 1s;

/// Files come and go while it looks, and one that has gone counts for nothing.
template <typename Iterator, typename Measure>
uint64_t sum_over(const fs::path& folder, Measure measure) {
  uint64_t sum = 0;
  std::error_code error;
  for (Iterator entry(folder, error); !error && entry != Iterator(); entry.increment(error)) sum += measure(*entry);
  return sum;
}

/// Not the file's length, since a store punches holes.
uint64_t disk_bytes_of(const fs::directory_entry& entry) {
  struct stat status {};
  return stat(entry.path().c_str(), &status) == 0 ? status.st_blocks * S_BLKSIZE : 0;
}

double disk_mb_in(const fs::path& folder) {
  return static_cast<double>(sum_over<fs::recursive_directory_iterator>(folder, disk_bytes_of)) / 1e6;
}

struct RunningNode {
  pid_t pid;
  Berth berth;
  uint64_t heap_bytes;
};

ResourceSample sample_resources(double at_ms, const std::vector<RunningNode>& nodes) {
  ResourceSample sample{at_ms};
  for (const auto& [pid, berth, heap_bytes] : nodes) {
    Holdings& held = berth.role == Role::kRelay     ? sample.relays
                     : berth.role == Role::kGateway ? sample.gateways
                                                    : sample.coordinator;
    ++held.processes;
    held.rss_mb += status_mb(pid, "VmRSS");
    held.heap_mb += static_cast<double>(heap_bytes) / 1e6;
    held.descriptors += sum_over<fs::directory_iterator>(fmt::format("/proc/{}/fd", pid), [](auto&) { return 1; });
    const double ledger_mb = disk_mb_in(berth.data_dir() / node::kLedgerFolder);
    held.ledger_mb += ledger_mb;
    held.disk_mb += std::max(0.0, disk_mb_in(berth.data_dir()) - ledger_mb);
  }
  return sample;
}

uint64_t or_warn(const Result<uint64_t>& bytes) {
  if (!bytes) io::log_warning("no_socket_counters", {{"reason", bytes.error().message}});
  return bytes.value_or(0);
}

}  // namespace

Gauge::Gauge(Mesh& mesh, Duration sample_resources_every)
    : mesh_(mesh),
      sample_every_(sample_resources_every),
      sockets_(std::make_shared<SocketCounters>(mesh.options().hosts[mesh.options().host], mesh.layout())),
      kernel_bytes_(or_warn(sockets_->read())),
      meters_(Meters::read(mesh.board())),
      opened_ms_(mesh.board().now_ms()),
      relays_cpu_seconds_(cpu_seconds(Role::kRelay)),
      gateways_cpu_seconds_(cpu_seconds(Role::kGateway)),
      lab_cpu_seconds_(cpu_seconds_of(getpid())),
      timer_(mesh.loop(), [this] { tick(); }) {
  tick();
}

double Gauge::cpu_seconds(Role role) const {
  double seconds = 0;
  for (const NodeId slot : mesh_.layout().local_slots()) {
    if (mesh_.layout().berth(slot).role == role) seconds += mesh_.processes().cpu_seconds(slot);
  }
  return seconds;
}

void Gauge::count_sockets() { std::ignore = sockets_->read(); }

void Gauge::tick() {
  std::vector<RunningNode> nodes;
  if (const Instant now = mesh_.loop().now(); now >= next_sample_) {
    next_sample_ = now + sample_every_;
    for (const NodeId slot : mesh_.layout().local_slots()) {
      if (!mesh_.processes().running(slot)) continue;
      nodes.push_back({mesh_.processes().pid(slot), mesh_.layout().berth(slot), mesh_.board().node(slot).heap_bytes});
    }
  }
  auto sample = std::make_shared<std::optional<ResourceSample>>();
  const auto look = [sockets = sockets_, sample, nodes = std::move(nodes), at_ms = mesh_.board().now_ms()] {
    std::ignore = sockets->read();
    if (!nodes.empty()) *sample = sample_resources(std::max(at_ms, 0.0), nodes);
  };
  mesh_.loop().offload(Work::kDisk, look, lifetime_.guard([this, sample] {
    if (const std::optional<ResourceSample>& taken = *sample) samples_.push_back(*taken);
    timer_.set_after(kCountSocketsEvery);
  }));
}

HostTotals Gauge::close() {
  timer_.cancel();
  lifetime_.renew();
  HostTotals totals{.host = mesh_.options().host,
                    .window_ms = mesh_.board().now_ms() - opened_ms_,
                    .closed_ms = mesh_.board().now_ms(),
                    .links = Meters::read(mesh_.board()).since(meters_).total(mesh_.network()),
                    .kernel_bytes = std::max(or_warn(sockets_->read()), kernel_bytes_) - kernel_bytes_,
                    .relays = {cpu_seconds(Role::kRelay) - relays_cpu_seconds_},
                    .gateways = {cpu_seconds(Role::kGateway) - gateways_cpu_seconds_},
                    .lab_cpu_seconds = cpu_seconds_of(getpid()) - lab_cpu_seconds_,
                    .resources = samples_};
  std::set<uint32_t> were_bad;
  for (const Spell& spell : mesh_.saboteur().spells()) {
    if (!spell.on_link && !spell.total) were_bad.insert(spell.place);
  }
  for (const NodeId slot : mesh_.layout().local_slots()) {
    const Role role = mesh_.layout().berth(slot).role;
    if (role == Role::kCoordinator) continue;
    ++totals.processes;
    const auto raise = [peak = mesh_.processes().peak_rss_mb(slot)](double& most) { most = std::max(most, peak); };
    raise(role == Role::kRelay ? totals.relays.peak_rss_mb : totals.gateways.peak_rss_mb);
    if (role == Role::kRelay && !were_bad.contains(index(slot))) raise(totals.honest_relay_peak_rss_mb);
  }
  return totals;
}

}  // namespace relaymesh::lab
