#include "lab/running/run.h"

#include "io/log.h"
#include "io/warm_heap.h"
#include "lab/banks/banks.h"
#include "lab/judging/receipts.h"
#include "lab/running/fresh_memory.h"
#include "lab/running/gauge.h"
#include "lab/running/load_gauge.h"
#include "lab/running/readiness.h"

namespace relaymesh::lab {
namespace {

constexpr double kRetentionSeconds = 2;
/// For the counters to be read and the banks' threads to get ready, ahead of the first batch.
constexpr Duration kLeadTime = 500ms;
/// The surplus has all arrived once no node has sent any for this long, beside what the slowest link needs.
constexpr double kQuietMs = 750;
/// A repair crosses a link three times.
constexpr double kCrossings = 3;
constexpr double kLongestSettleMs = 20'000;
constexpr Duration kSettleBeforeIdle = 5s;
constexpr double kLeastReadingPatienceMs = 5000;
/// With one a minute, an hour's samples would drift slowly through the heaps' trims, and show a trend that is not
/// there.
constexpr double kMostResourceSamples = 600;
constexpr uint64_t kWantedSamples = 2000;
constexpr uint64_t kTypicalGenerationBytes = 1'000'000;
/// Batches of a session that are due this close together share a generation.
constexpr double kBatchingDelayMs = 50;

uint64_t estimate_generations(const Workload& workload) {
  std::vector<double> opened_ms(workload.by_session.size(), -kNever);
  uint64_t bytes = 0;
  uint64_t opened = 0;
  for (const Batch& batch : workload.batches) {
    bytes += batch.bytes;
    if (batch.due_ms - opened_ms[batch.session] < kBatchingDelayMs) continue;
    opened_ms[batch.session] = batch.due_ms;
    ++opened;
  }
  return opened + bytes / kTypicalGenerationBytes;
}

Result<Instant> choose_start(const Runtime& runtime, const RunOptions& options, size_t hosts) {
  if (options.start_at == 0 && hosts == 1) return runtime.now() + kLeadTime;
  const Duration left = from_seconds(options.start_at) - runtime.wall_time().time_since_epoch();
  if (left < kLeadTime) {
    return fail("the mesh was ready {:.1f} s too late for --start-at: give every host a later time",
                to_seconds(kLeadTime - left));
  }
  return runtime.now() + left;
}

/// One run on a mesh that is ready.
class Replay {
 public:
  Replay(Mesh& mesh, const Workload& workload, const RunOptions& options, Record& record)
      : mesh_(mesh), workload_(workload), options_(options), record_(record), fault_timer_(mesh.loop(), [this] {
          apply_due_faults();
        }) {}

  Status run() {
    const Board& board = mesh_.board();
    board.header().sample_one_in = 1 + estimate_generations(workload_) / kWantedSamples;
    RM_ASSIGN(const Instant start, choose_start(mesh_.loop(), options_, record_.setup.hosts));
    board.set_trace_start(start);
    apply_due_faults();

    RM_ASSIGN(HostTotals totals, submit());
    RM_TRY(await_surplus(totals));
    RM_TRY(finish_reading());
    fault_timer_.cancel();
    record_.seen = mesh_.take_observations();
    record_.spells = mesh_.saboteur().spells();
    if (options_.idle_seconds > 0) RM_TRY(meter_idleness(totals));
    totals.crashes = mesh_.crashes();
    record_.hosts = {std::move(totals)};
    return {};
  }

 private:
  void apply_due_faults() {
    for (; next_fault_ != workload_.faults.end(); ++next_fault_) {
      const auto& [at_ms, fault] = *next_fault_;
      if (at_ms > mesh_.board().now_ms()) return fault_timer_.set(mesh_.board().instant(at_ms));
      if (const auto applied = mesh_.saboteur().apply(fault); !applied) {
        mesh_.abort(applied.error());
        return;
      }
    }
  }

  Result<HostTotals> submit() {
    const Board& board = mesh_.board();
    const double first_ms = workload_.batches.empty() ? 0 : workload_.batches.front().due_ms;
    RM_TRY(mesh_.run_until([&] { return board.now_ms() >= first_ms - to_ms(kLeadTime); }));
    gauge_ =
        std::make_unique<Gauge>(mesh_, std::max<Duration>(5s, from_ms(workload_.trace_ms() / kMostResourceSamples)));
    LoadGauge load(mesh_, workload_.trace_ms());
    // Only now, so that no byte is sent before the meters are read, however slow the machine.
    RM_ASSIGN(banks_, Banks::start({workload_, board, options_.payload, deadline_ms_}, mesh_.layout()));
    // A host cannot tell when the others are done with its relays, so it stays to the end.
    const bool alone = record_.setup.hosts == 1;
    RM_TRY(mesh_.run_until([&] { return (alone && banks_->all_acknowledged()) || board.now_ms() >= deadline_ms_; }));
    HostTotals totals = gauge_->close();
    totals.window_ms = std::max(0.0, totals.closed_ms - first_ms);
    banks_->stop_submitting(record_);
    RM_TRY(mesh_.run_until([&] { return load.is_read(); }));
    totals.load = load.load();
    return totals;
  }

  /// A receipt needs only the quickest symbols. The rest are paid for too.
  Status await_surplus(HostTotals& totals) {
    const Board& board = mesh_.board();
    double slowest_ms = 0;
    for (const LinkSlot& link : board.links())
      slowest_ms = std::max(slowest_ms, link.real.latency_ms + link.real.jitter_ms);
    const double quiet_ms = kQuietMs + kCrossings * slowest_ms;
    RM_TRY(mesh_.run_until([&] {
      const Instant since = board.instant(board.now_ms() - quiet_ms);
      totals.closed_while_sending =
          std::ranges::any_of(board.nodes(), [&](const NodeSlot& node) { return node.sent_data_at.load() > since; });
      const double waited_ms = board.now_ms() - totals.closed_ms;
      return waited_ms >= kQuietMs && (!totals.closed_while_sending || waited_ms >= quiet_ms + kLongestSettleMs);
    }));
    std::exchange(gauge_, {})->close_meters(totals);
    return {};
  }

  /// A receiver that is slow or down gets as much patience as a sender did, afresh with each piece that it serves.
  Status finish_reading() {
    banks_->finish_reading(workload_, record_);
    uint64_t read = 0;
    const double patience_ms = std::max(kLeastReadingPatienceMs, options_.patience_seconds * 1e3);
    double give_up_ms = std::max(deadline_ms_, mesh_.board().now_ms() + patience_ms);
    RM_TRY(mesh_.run_until([&] {
      const double now_ms = mesh_.board().now_ms();
      if (const uint64_t count = banks_->read_count(); std::exchange(read, count) != count) {
        give_up_ms = std::max(give_up_ms, now_ms + patience_ms);
      }
      return banks_->finished_reading() || now_ms >= give_up_ms;
    }));
    banks_->stop_reading(record_);
    return {};
  }

  Status meter_idleness(HostTotals& totals) {
    RM_TRY(mesh_.run_for(kSettleBeforeIdle));
    Gauge gauge(mesh_, 24h);
    RM_TRY(mesh_.run_for(from_seconds(options_.idle_seconds)));
    HostTotals idle = gauge.close();
    gauge.close_meters(idle);
    totals.idle_ms = idle.window_ms;
    totals.idle_links = idle.links;
    totals.idle_cpu_seconds = idle.relays.cpu_seconds + idle.gateways.cpu_seconds;
    return {};
  }

  Mesh& mesh_;
  const Workload& workload_;
  const RunOptions& options_;
  Record& record_;
  double deadline_ms_ = workload_.trace_ms() + options_.patience_seconds * 1e3;
  io::WarmHeap heap_{mesh_.loop(), io::WarmHeap::Threads::kMany};
  std::unique_ptr<Banks> banks_;
  std::unique_ptr<Gauge> gauge_;
  Schedule::const_iterator next_fault_ = workload_.faults.begin();
  Timer fault_timer_;
};

}  // namespace

Result<Record> play(const Workload& workload, MeshOptions mesh_options, const RunOptions& options) {
  if (mesh_options.hosts.size() > 1 && options.start_at == 0) {
    return fail("hosts do not wait for each other, so give each the same --start-at");
  }
  Record record{.setup = {.workload_digest = workload.digest(),
                          .hosts = static_cast<uint32_t>(mesh_options.hosts.size()),
                          .compressible = options.payload != PayloadKind::kRandom,
                          .copies = mesh_options.copies,
                          .recoding = mesh_options.recoding,
                          .exact_optimum = options.exact_optimum}};
  for (const network::Session& session : workload.network.sessions()) record.setup.surplus.push_back(session.surplus);
  if (!mesh_options.retention_seconds) mesh_options.retention_seconds = kRetentionSeconds;

  uint64_t stored_bytes = 0;
  for (const auto& batch : workload.batches) stored_bytes += 2 * batch.bytes * std::max(mesh_options.members, 1U);
  RM_ASSIGN(const auto touched, TouchedMemory::hold(stored_bytes / mesh_options.hosts.size()));

  RM_ASSIGN(std::unique_ptr<Mesh> mesh, Mesh::start(workload.network, std::move(mesh_options)));
  RM_TRY(mesh->prepare_for(workload.faults));
  mesh->start_recording();
  RM_ASSIGN(record.optima, make_ready(*mesh));
  io::log_info("mesh_ready", {{"batches", workload.batches.size()}, {"faults", workload.faults.size()}});
  RM_TRY(Replay(*mesh, workload, options, record).run());
  std::vector<ReceiptChecker::Bank> banks;
  for (const Berth& berth : mesh->layout().berths) banks.push_back({berth.name, berth.public_key});
  mesh.reset();
  check_receipts(workload, banks, record.submissions);
  check_hashes(workload, options.payload, record.submissions);
  return record;
}

}  // namespace relaymesh::lab
