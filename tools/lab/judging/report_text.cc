#include <fmt/format.h>

#include "lab/judging/report.h"
#include "node/report_names.h"

namespace relaymesh::lab {
namespace {

template <typename... Args>
void row(std::string& text, std::string_view label, fmt::format_string<Args...> format, Args&&... args) {
  text += fmt::format("{:<17}{}\n", label, fmt::format(format, std::forward<Args>(args)...));
}

double mb(uint64_t bytes) { return static_cast<double>(bytes) / 1e6; }

void add_traffic(std::string& text, const Report& report) {
  const BatchCounts& batches = report.verdict.batches;
  const GatewayTotals& claimed = report.bill.claimed;
  row(text, "Batches", "{} submitted, {} acknowledged, {} refused, {} unacknowledged, {} retried", batches.submitted,
      batches.acknowledged, batches.refused, batches.unacknowledged, batches.retried);
  row(text, "Payload", "{:.1f} MB at {:.1f} Mbit/s", mb(report.bill.payload_bytes), report.goodput_mbps);
  if (report.setup.compressible) {
    const Bill& bill = report.bill;
    row(text, "Compression", "{:.2f} times smaller, which the ratios below include", bill.payload_over_stream());
    row(text, "  after it",
        "the bill in IP bytes is {:.3f} of the optimum, and {:.3f} of three copies, for what was left",
        bill.after_compression(bill.optimum_dollars), bill.after_compression(bill.three_copies_dollars));
  }
  row(text, "Generations", "{} sent, {} recoded, {} resent, {} undecodable, {} checked for surplus",
      claimed.generations, claimed.recoded_generations, claimed.resent_generations, claimed.undecodable,
      report.verdict.generations_checked);
}

void add_bill(std::string& text, const Bill& bill) {
  const LinkTotals& metered = bill.metered;
  row(text, "Bill in IP bytes", "${:.6f}: {:.3f} of the optimum, {:.3f} of three copies; attackers' junk ${:.6f} more",
      metered.wire_dollars, ratio(metered.wire_dollars, bill.optimum_dollars),
      ratio(metered.wire_dollars, bill.three_copies_dollars), metered.junk_wire_dollars);
  row(text, "  at sockets", "${:.6f}: {:.3f} of the optimum, {:.3f} of three copies, {:.3f} of z+1 copies",
      metered.dollars, ratio(metered.dollars, bill.optimum_dollars), ratio(metered.dollars, bill.three_copies_dollars),
      ratio(metered.dollars, bill.z_plus_1_copies_dollars));
  std::vector<std::string> parts;
  parts.reserve(node::kBillParts.size());
  for (const auto& [name, part] : node::kBillParts) {
    parts.push_back(fmt::format("{} {:.1f}%", name, 100 * ratio(bill.claimed.dollars.*part, metered.dollars)));
  }
  row(text, "  by gateways", "{}", fmt::join(parts, ", "));
  row(text, "Link bytes", "{:.1f} MB: {:.3f} of the optimum, {:.4f} of the kernel's count", mb(metered.bytes),
      ratio(metered.bytes, bill.optimum_bytes), bill.meters_over_kernel());
  row(text, "  by kind", "{:.1f} MB recoded, {:.1f} repair, {:.1f} control; {:.1f} more rejected",
      mb(metered.recoded_bytes), mb(metered.repair_bytes), mb(metered.control_bytes), mb(metered.rejected_bytes));
}

void add_steady_state(std::string& text, const SteadyState& steady) {
  const auto add = [&](std::string_view label, const Spending& spending, std::string_view whose) {
    row(text, label, "{:.1f} s and {:.1f} MB: {:.3f} of the {}optimum in IP bytes, {:.3f} in dollars",
        spending.ms / 1e3, spending.payload_bytes / 1e6, spending.bytes_of_optimum(), whose,
        spending.dollars_of_optimum());
  };
  if (steady.between_faults.is_judged) add("Between faults", steady.between_faults, "");
  if (steady.under_lasting_faults.is_judged) add("Lasting faults", steady.under_lasting_faults, "working relays' ");
  if (!steady.whole_run) {
    row(text, "Whole run", "give --exact-optimum to compare it with the working relays' optimum");
  } else if (steady.whole_run->payload_bytes > steady.between_faults.payload_bytes) {
    add("Whole run", *steady.whole_run, "working relays' ");
  }
}

void add_waits(std::string& text, std::string_view label, const Waits& waits) {
  row(text, label,
      "p50 {:.0f} ms, p99 {:.0f} (under 64 kB {:.0f}, under 1 MB {:.0f}, larger {:.0f}), max {:.0f}; stall {:.0f}",
      waits.all.p50, waits.all.p99, waits.under_64kb.p99, waits.under_1mb.p99, waits.larger.p99, waits.all.max,
      waits.longest_stall_ms);
}

void add_responses(std::string& text, const Report& report) {
  const Timings& timings = report.timings;
  if (!timings.responses.empty()) add_waits(text, "  within z", timings.waits_within_z);
  row(text, "Re-plans", "{}, p99 {:.1f} ms; {} honest relays named", timings.replans.count, timings.replans.p99,
      report.verdict.honest_relays_named);
  for (const auto& [kind, leaving] :
       {std::pair("dead", timings.leaving_dead), std::pair("silent", timings.leaving_silent)}) {
    if (leaving.count == 0) continue;
    row(text, fmt::format("  off a {}", kind), "relay in p50 {:.0f} ms, p99 {:.0f}, max {:.0f}", leaving.p50,
        leaving.p99, leaving.max);
  }
  for (const auto& [name, waits] : timings.resuming) {
    row(text, "  member " + name, "{} sessions had receipts again in p50 {:.0f} ms, max {:.0f}", waits.count, waits.p50,
        waits.max);
  }
  for (const auto& [name, response] : timings.responses) {
    row(text, "  " + name,
        "{} faults hit {} sessions: rerouted in p50 {:.0f} ms, max {:.0f}, {} not before its end; {} named, max {:.0f} "
        "ms",
        response.faults, response.rerouted.count, response.rerouted.p50, response.rerouted.max,
        response.never_rerouted + response.ended_first, response.named.count, response.named.max);
  }
}

void add_slowness(std::string& text, const Report& report) {
  constexpr size_t kMostShown = 4;
  constexpr double kLeastShownMs = 1000;
  const Timings& timings = report.timings;
  if (const Spread& all = timings.last_stripe; all.count > 0) {
    row(text, "Last stripes", "p50 {:.0f} ms, p99 {:.0f}, max {:.0f}; without faults p99 {:.0f}, max {:.0f}", all.p50,
        all.p99, all.max, timings.last_stripe_without_faults.p99, timings.last_stripe_without_faults.max);
  }
  for (const auto& [label, episodes] :
       {std::pair("Stall", &timings.worst_stalls), std::pair("Slow batch", &timings.slowest_batches),
        std::pair("Late stripe", &timings.latest_stripes)}) {
    for (const Episode& episode : std::span(*episodes).first(std::min(episodes->size(), kMostShown))) {
      if (episode.ms >= kLeastShownMs) row(text, label, "{}", describe(episode));
    }
  }
  std::vector<std::string> drops;
  drops.reserve(report.dropped_frames.size());
  for (const auto& [reason, frames] : report.dropped_frames) drops.push_back(fmt::format("{} {}", frames, reason));
  if (!drops.empty()) row(text, "Dropped frames", "{}", fmt::join(drops, ", "));
}

void add_breakdown(std::string& text, std::string_view label, const Breakdown& waits) {
  constexpr double kLeastShown = 0.005;
  std::vector<std::string> shares;
  for (const auto& [by, share] : waits.held_by) {
    if (share >= kLeastShown) shares.push_back(fmt::format("{} {:.0f}%", by, 100 * share));
  }
  const auto [none, within, beyond] = waits.by_faults;
  row(text, label,
      "{:.0f} ms, least {:.0f}: {}; {:.0f}% met no fault, {:.0f}% at most z, {:.0f}% more; {:.0f}% from {}",
      waits.mean_ms, waits.least_mean_ms, fmt::join(shares, ", "), 100 * none, 100 * within, 100 * beyond,
      100 * waits.from_that_sender, waits.busiest_sender);
}

void add_time_spent(std::string& text, const Report& report) {
  const TimeSpent& spent = report.time_spent;
  if (spent.least.count == 0) return;
  row(text, "Least possible", "p50 {:.0f} ms, p99 {:.0f}, and the last receipt at {:.0f}", spent.least.p50,
      spent.least.p99, spent.least_last_receipt_ms);
  for (const auto& [label, done] :
       {std::pair("Banks had sent", &spent.sent), std::pair("  and receipts", &spent.receipted)}) {
    row(text, label, "half at {:.0f} ms, 90% at {:.0f}, and {} last at {:.0f}", done->half_ms, done->nine_tenths_ms,
        done->last, done->last_ms);
  }
  add_breakdown(text, "Mean batch", spent.all);
  add_breakdown(text, "  slowest 1%", spent.slowest);
  for (const auto& [label, role] :
       {std::pair("Relays' cores", &spent.relays), std::pair("Gateways' cores", &spent.gateways)}) {
    row(text, label,
        "{:.1f} computing, {:.1f} sending, {:.1f} storing, {:.1f} queued; a thread of {} ran {:.0f}% and queued "
        "{:.0f}%",
        role->sum.computing, role->sum.sending, role->sum.storing, role->sum.queued, role->busiest,
        100 * role->sum.busiest_running, 100 * role->sum.busiest_queued);
  }
  std::vector<double> percents;
  percents.reserve(report.hosts.size());
  for (const HostTotals& host : report.hosts)
    percents.push_back(100 * ratio(host.load.user + host.load.kernel + host.load.stolen, host.load.cores));
  const Spread busy = Spread::of(std::move(percents));
  row(text, "Hosts were busy", "{:.0f}% of the trace at the median, and {:.0f}% at most", busy.p50, busy.max);
}

void add_usage(std::string& text, const HostTotals& all) {
  const double seconds = all.window_ms / 1e3;
  row(text, "Cores", "{:.2f} for relays, {:.2f} for gateways and {:.2f} for the lab, over {:.1f} s and {} processes",
      ratio(all.relays.cpu_seconds, seconds), ratio(all.gateways.cpu_seconds, seconds),
      ratio(all.lab_cpu_seconds, seconds), seconds, all.processes);
  row(text, "Peak memory", "relay {:.0f} MB (honest {:.0f}), gateway {:.0f} MB", all.relays.peak_rss_mb,
      all.honest_relay_peak_rss_mb, all.gateways.peak_rss_mb);
  if (all.idle_ms > 0) {
    row(text, "Idle", "{} bytes in {:.0f} s, or ${:.4f} a day, on {:.2f} cores", all.idle_links.bytes,
        all.idle_ms / 1e3, all.idle_dollars_per_day(), all.idle_cpu_seconds / (all.idle_ms / 1e3));
  }
}

}  // namespace

std::string summarise(const Report& report) {
  std::string text;
  add_traffic(text, report);
  add_bill(text, report.bill);
  add_steady_state(text, report.steady);
  add_waits(text, "Receipts", report.timings.waits);
  if (!report.timings.rush_seconds.empty()) {
    add_waits(text, "  in the rush", report.timings.waits_in_rush);
    add_waits(text, "  outside it", report.timings.waits_outside_rush);
  }
  add_responses(text, report);
  add_slowness(text, report);
  add_time_spent(text, report);
  add_usage(text, report.all_hosts());
  for (const std::string& example : report.verdict.examples) row(text, "Seen", "{}", example);
  for (const std::string& skipped : report.skipped) row(text, "Not judged", "{}", skipped);
  for (const std::string& failure : report.failures) row(text, "FAILED", "{}", failure);
  if (report.failures.empty()) {
    row(text, "Passed", "{}", report.skipped.empty() ? "all five promises held" : "all that was judged held");
  }
  return text;
}

}  // namespace relaymesh::lab
