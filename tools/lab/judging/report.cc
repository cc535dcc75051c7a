#include "lab/judging/report.h"

#include <algorithm>

namespace relaymesh::lab {
namespace {

constexpr double kMostOverOptimum = 1.15;

std::vector<std::string> failures_in(const Report& report) {
  std::vector<std::string> failures;
  const Violations& found = report.verdict.violations;
  const BatchCounts& batches = report.verdict.batches;
  const auto check = [&](int promise, uint64_t count, std::string_view what) {
    if (count > 0) failures.push_back(fmt::format("promise {} broke: {} {}", promise, count, what));
  };
  check(1, found.wrong_bytes, "with wrong bytes");
  check(2, found.lost, "lost");
  check(2, found.unsound_receipts, "with a receipt that proves nothing");
  check(3, found.out_of_order, "out of order");
  check(3, found.duplicates, "duplicated");
  check(4, batches.unacknowledged, "accepted and never acknowledged");
  check(4, batches.never_served, "never accepted on a feasible session");
  check(4, found.wrongly_refused, "wrongly refused");
  check(4, found.sent_while_infeasible, "sendings while infeasible");
  check(4, found.thin_surplus, "generations with a thin surplus");

  if (batches.unread > 0)
    failures.push_back(fmt::format("promises 1 to 3 are unproven: {} could not be read in time", batches.unread));
  if (found.against_policy > 0) failures.push_back(fmt::format("a policy was broken {} times", found.against_policy));
  if (found.wrongly_named > 0) failures.push_back(fmt::format("{} honest relays were named", found.wrongly_named));

  for (const auto& [when, spending] : {std::pair("", report.steady.between_faults),
                                       std::pair(" under lasting faults", report.steady.under_lasting_faults)}) {
    const double bytes = spending.bytes_of_optimum();
    const double dollars = spending.dollars_of_optimum();
    if (!spending.is_judged || std::max(bytes, dollars) <= kMostOverOptimum) continue;
    failures.push_back(fmt::format("promise 5 broke{}: {:.3f} times the optimum in IP bytes, {:.3f} in dollars", when,
                                   bytes, dollars));
  }
  for (const HostTotals& host : report.hosts) append(failures, host.crashes);
  return failures;
}

std::vector<std::string> skipped_in(const Report& report) {
  std::vector<std::string> skipped;
  if (report.verdict.batches.acknowledged == 0) skipped.emplace_back("promises 1 to 3, since no batch was delivered");
  append(skipped, report.verdict.skipped);
  double most_steady_bytes = 0;
  double judged_bytes = 0;
  for (const Spending& spending : {report.steady.between_faults, report.steady.under_lasting_faults}) {
    most_steady_bytes = std::max(most_steady_bytes, spending.payload_bytes);
    if (spending.is_judged) judged_bytes += spending.payload_bytes;
  }
  if (report.setup.copies != 0) {
    skipped.emplace_back("promise 5, since --copies replaces the mesh's plans");
  } else if (report.setup.compressible) {
    skipped.emplace_back("promise 5, since it is judged on incompressible bytes");
  } else if (judged_bytes == 0) {
    skipped.push_back(fmt::format("promise 5, since only {:.1f} MB of the {} MB that it needs went in a steady state",
                                  most_steady_bytes / 1e6, kLeastSteadyBytes / 1e6));
  } else if (const double rest = static_cast<double>(report.bill.payload_bytes) - judged_bytes; rest > 0) {
    skipped.push_back(fmt::format(
        "promise 5 for {:.1f} MB, which went within {:.0f} s of a change in the faults, or in too short a steady state",
        rest / 1e6, kRecoveryMs / 1e3));
  }
  if (std::ranges::any_of(report.hosts, &HostTotals::closed_while_sending)) {
    skipped.emplace_back("the last bytes of the bill, since nodes were still sending when the meters closed");
  }
  return skipped;
}

double goodput_during_trace_mbps(const Workload& workload, const Record& record) {
  if (workload.batches.empty()) return 0;
  const double last_ms = workload.batches.back().due_ms;
  double bytes = 0;
  for (const Submission& submission : record.submissions) {
    if (submission.receipt_ms <= last_ms) bytes += static_cast<double>(workload.batches[submission.batch].bytes);
  }
  return ratio(bytes * 8 / 1e3, last_ms - workload.batches.front().due_ms);
}

}  // namespace

Report Report::of(const Workload& workload, const Record& record) {
  Report report{record.setup,
                record.hosts,
                judge(workload, record),
                measure_timings(workload, record),
                draw_up_bill(workload, record),
                measure_steady_state(workload, record),
                account_for_time(workload, record)};
  const double first_ms = workload.batches.empty() ? 0 : workload.batches.front().due_ms;
  const double busy_ms = std::max(0.0, report.timings.last_receipt_ms - first_ms);
  report.goodput_mbps = ratio(static_cast<double>(report.bill.payload_bytes) * 8 / 1e3, busy_ms);
  report.goodput_during_trace_mbps = lab::goodput_during_trace_mbps(workload, record);
  for (const Drops& drops : record.seen.drops) report.dropped_frames[drops.reason] += drops.frames;
  report.failures = failures_in(report);
  report.skipped = skipped_in(report);
  return report;
}

HostTotals Report::all_hosts() const {
  HostTotals all;
  const auto raise = [](double& most, double value) { most = std::max(most, value); };
  for (const HostTotals& host : hosts) {
    all.processes += host.processes;
    all.relays.cpu_seconds += host.relays.cpu_seconds;
    all.gateways.cpu_seconds += host.gateways.cpu_seconds;
    all.lab_cpu_seconds += host.lab_cpu_seconds;
    all.idle_cpu_seconds += host.idle_cpu_seconds;
    all.idle_links.add(host.idle_links);
    raise(all.window_ms, host.window_ms);
    raise(all.idle_ms, host.idle_ms);
    raise(all.relays.peak_rss_mb, host.relays.peak_rss_mb);
    raise(all.gateways.peak_rss_mb, host.gateways.peak_rss_mb);
    raise(all.honest_relay_peak_rss_mb, host.honest_relay_peak_rss_mb);
  }
  return all;
}

}  // namespace relaymesh::lab
