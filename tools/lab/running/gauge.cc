#include "lab/running/gauge.h"

#include <sys/stat.h>
#include <unistd.h>

#include <set>

#include "node/settings.h"

namespace relaymesh::lab {
namespace {

namespace fs = std::filesystem;

constexpr Duration kReadMetersEvery = 250ms;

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

/// What is kept for the bill and for auditors, and so is meant to grow.
double records_mb_in(const fs::path& data_dir) {
  const auto audit_bytes_of = [](const fs::directory_entry& entry) {
    return entry.path().filename().string().starts_with("audit.log") ? disk_bytes_of(entry) : 0;
  };
  return disk_mb_in(data_dir / node::kLedgerFolder) + disk_mb_in(data_dir / "incidents") +
         disk_mb_in(data_dir / "history") +
         static_cast<double>(sum_over<fs::directory_iterator>(data_dir, audit_bytes_of)) / 1e6;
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
    const double ledger_mb = records_mb_in(berth.data_dir());
    held.ledger_mb += ledger_mb;
    held.disk_mb += std::max(0.0, disk_mb_in(berth.data_dir()) - ledger_mb);
  }
  return sample;
}

}  // namespace

Gauge::Gauge(Mesh& mesh, Duration sample_resources_every)
    : mesh_(mesh),
      sample_every_(sample_resources_every),
      kernel_bytes_(received_bytes()),
      meters_(Meters::read(mesh.board())),
      opened_ms_(mesh.board().now_ms()),
      relays_cpu_seconds_(cpu_seconds(Role::kRelay)),
      gateways_cpu_seconds_(cpu_seconds(Role::kGateway)),
      lab_cpu_seconds_(cpu_seconds_of(getpid())),
      timer_(mesh.loop(), [this] { tick(); }),
      meter_timer_(mesh.loop(), [this] { read_meters(); }) {
  readings_.push_back({opened_ms_});
  meter_timer_.set_after(kReadMetersEvery);
  tick();
}

LinkTotals Gauge::read_meters() {
  const LinkTotals totals = Meters::read(mesh_.board()).since(meters_).total(mesh_.network());
  readings_.push_back({mesh_.board().now_ms(), totals.wire_bytes, totals.wire_dollars});
  meter_timer_.set_after(kReadMetersEvery);
  return totals;
}

void Gauge::close_meters(HostTotals& totals) {
  totals.links = read_meters();
  totals.kernel_bytes = received_bytes() - kernel_bytes_;
  totals.meter_readings = readings_;
}

double Gauge::cpu_seconds(Role role) const {
  double seconds = 0;
  for (const NodeId slot : mesh_.layout().local_slots()) {
    if (mesh_.layout().berth(slot).role == role) seconds += mesh_.processes().cpu_seconds(slot);
  }
  return seconds;
}

uint64_t Gauge::received_bytes() const {
  uint64_t bytes = 0;
  for (const NodeSlot& node : mesh_.board().nodes()) bytes += node.received_bytes;
  return bytes;
}

void Gauge::tick() {
  std::vector<RunningNode> nodes;
  for (const NodeId slot : mesh_.layout().local_slots()) {
    if (!mesh_.processes().running(slot) || mesh_.layout().berth(slot).role == Role::kEtcd) continue;
    nodes.push_back({mesh_.processes().pid(slot), mesh_.layout().berth(slot), mesh_.board().node(slot).heap_bytes});
  }
  auto sample = std::make_shared<ResourceSample>();
  const auto look = [sample, nodes = std::move(nodes), at_ms = mesh_.board().now_ms()] {
    *sample = sample_resources(std::max(at_ms, 0.0), nodes);
  };
  mesh_.loop().offload(Work::kDisk, look, lifetime_.guard([this, sample, next = mesh_.loop().now() + sample_every_] {
    samples_.push_back(*sample);
    timer_.set(next);
  }));
}

HostTotals Gauge::close() {
  timer_.cancel();
  lifetime_.renew();
  HostTotals totals{.host = mesh_.options().host,
                    .window_ms = mesh_.board().now_ms() - opened_ms_,
                    .closed_ms = mesh_.board().now_ms(),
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
    if (!has_links(role)) continue;
    ++totals.processes;
    const auto raise = [peak = mesh_.processes().peak_rss_mb(slot)](double& most) { most = std::max(most, peak); };
    raise(role == Role::kRelay ? totals.relays.peak_rss_mb : totals.gateways.peak_rss_mb);
    if (role == Role::kRelay && !were_bad.contains(index(slot))) raise(totals.honest_relay_peak_rss_mb);
  }
  return totals;
}

}  // namespace relaymesh::lab
