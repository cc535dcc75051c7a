#include <boost/json.hpp>

#include "lab/judging/report.h"
#include "node/report_names.h"

namespace relaymesh::lab {
namespace {

namespace json = boost::json;

constexpr int kReportVersion = 1;

json::object object_of(const Spread& spread) {
  return {{"p50", spread.p50}, {"p99", spread.p99}, {"max", spread.max}, {"count", spread.count}};
}

json::object object_of(const Waits& waits) {
  return {{"all", object_of(waits.all)},
          {"under_64kb", object_of(waits.under_64kb)},
          {"under_1mb", object_of(waits.under_1mb)},
          {"larger", object_of(waits.larger)}};
}

json::object object_of(const protocol::BillParts& parts) {
  json::object object;
  for (const auto& [name, part] : node::kBillParts) object[name] = parts.*part;
  object["total"] = parts.total();
  return object;
}

json::object object_of(const Spending& spending) {
  return {{"seconds", spending.ms / 1e3},
          {"payload_bytes", std::llround(spending.payload_bytes)},
          {"bytes_of_optimum", spending.bytes_of_optimum()},
          {"dollars_of_optimum", spending.dollars_of_optimum()}};
}

json::array array_of(const std::vector<std::string>& lines) { return json::value_from(lines).as_array(); }

json::array array_of(const std::vector<Episode>& episodes) {
  json::array items;
  for (const Episode& episode : episodes) {
    json::object held_by;
    for (const auto& [by, ms] : episode.held_by_ms) held_by[by] = ms;
    items.push_back({{"from", episode.sender},
                     {"to", episode.receiver},
                     {"at_ms", episode.from_ms},
                     {"ms", episode.ms},
                     {"what", episode.what},
                     {"held_by", std::move(held_by)},
                     {"plan_changes", episode.plan_changes},
                     {"faults", array_of(episode.faults)}});
  }
  return items;
}

void add_verdict(json::object& out, const Report& report) {
  const BatchCounts& batches = report.verdict.batches;
  const Violations& found = report.verdict.violations;
  out["passed"] = report.failures.empty();
  out["failures"] = array_of(report.failures);
  out["skipped"] = array_of(report.skipped);
  out["examples"] = array_of(report.verdict.examples);
  out["batches"] = {{"submitted", batches.submitted}, {"acknowledged", batches.acknowledged},
                    {"refused", batches.refused},     {"unacknowledged", batches.unacknowledged},
                    {"retried", batches.retried},     {"retried_with_bad_banks", batches.retried_with_bad_banks},
                    {"unread", batches.unread}};
  out["violations"] = {
      {"wrong_bytes", found.wrong_bytes},         {"lost", found.lost},
      {"out_of_order", found.out_of_order},       {"duplicates", found.duplicates},
      {"wrongly_refused", found.wrongly_refused}, {"sent_while_infeasible", found.sent_while_infeasible},
      {"thin_surplus", found.thin_surplus},       {"unsound_receipts", found.unsound_receipts},
      {"wrongly_named", found.wrongly_named},     {"against_policy", found.against_policy}};
  out["honest_relays_named"] = report.verdict.honest_relays_named;
  out["wrongly_infeasible"] = report.verdict.wrongly_infeasible;
  out["dropped_frames"] = json::value_from(report.dropped_frames);
  const GatewayTotals& claimed = report.bill.claimed;
  out["generations"] = {{"sent", claimed.generations},
                        {"recoded", claimed.recoded_generations},
                        {"resent", claimed.resent_generations},
                        {"undecodable", claimed.undecodable},
                        {"checked_for_surplus", report.verdict.generations_checked}};
}

void add_bill(json::object& out, const Report& report) {
  const Bill& bill = report.bill;
  out["payload_bytes"] = bill.payload_bytes;
  out["goodput_mbps"] = report.goodput_mbps;
  out["goodput_during_trace_mbps"] = report.goodput_during_trace_mbps;
  out["steady_state"] = report.steady.between_faults.is_judged;
  out["relay_bytes"] = {{"total", bill.metered.bytes},
                        {"optimum", std::llround(bill.optimum_bytes)},
                        {"recoded", bill.metered.recoded_bytes},
                        {"repair", bill.metered.repair_bytes},
                        {"control", bill.metered.control_bytes},
                        {"rejected", bill.metered.rejected_bytes},
                        {"on_the_wire", bill.metered.wire_bytes},
                        {"junk_on_the_wire", bill.metered.junk_wire_bytes}};
  out["dollars"] = {{"billed", bill.metered.dollars},
                    {"on_the_wire", bill.metered.wire_dollars},
                    {"junk_on_the_wire", bill.metered.junk_wire_dollars},
                    {"optimum", bill.optimum_dollars},
                    {"three_copies", bill.three_copies_dollars},
                    {"z_plus_1_copies", bill.z_plus_1_copies_dollars},
                    {"one_path", bill.one_path_dollars}};
  out["on_the_wire"] = {{"of_optimum", ratio(bill.metered.wire_dollars, bill.optimum_dollars)},
                        {"of_three_copies", ratio(bill.metered.wire_dollars, bill.three_copies_dollars)}};
  out["between_faults"] = object_of(report.steady.between_faults);
  out["under_lasting_faults"] = object_of(report.steady.under_lasting_faults);
  out["under_lasting_faults"].as_object()["judged"] = report.steady.under_lasting_faults.is_judged;
  if (report.steady.whole_run) out["whole_run"] = object_of(*report.steady.whole_run);
  out["bill_parts"] = {{"bytes", object_of(bill.claimed.bytes)}, {"dollars", object_of(bill.claimed.dollars)}};
  out["kernel"] = {{"bytes", bill.kernel_bytes}, {"meters_over_kernel", bill.meters_over_kernel()}};
  out["compression"] = {{"stream_bytes", bill.claimed.stream_bytes},
                        {"payload_over_stream", bill.payload_over_stream()},
                        {"of_optimum", bill.after_compression(bill.optimum_dollars)},
                        {"of_three_copies", bill.after_compression(bill.three_copies_dollars)}};
}

void add_timings(json::object& out, const Timings& timings) {
  out["ack_ms"] = object_of(timings.waits);
  out["ack_ms_within_z"] = object_of(timings.waits_within_z);
  out["longest_stall_ms"] = timings.waits.longest_stall_ms;
  out["longest_stall_ms_within_z"] = timings.waits_within_z.longest_stall_ms;
  if (!timings.rush_seconds.empty()) {
    out["rush"] = {{"seconds", json::value_from(timings.rush_seconds)},
                   {"ack_ms_during", object_of(timings.waits_in_rush)},
                   {"ack_ms_outside", object_of(timings.waits_outside_rush)}};
  }
  out["last_stripe_ms"] = object_of(timings.last_stripe);
  out["last_stripe_ms_without_faults"] = object_of(timings.last_stripe_without_faults);
  out["worst"] = {{"stalls", array_of(timings.worst_stalls)},
                  {"batches", array_of(timings.slowest_batches)},
                  {"stripes", array_of(timings.latest_stripes)}};
  out["replan_ms"] = object_of(timings.replans);
  out["leave_ms"] = {{"dead_relay", object_of(timings.leaving_dead)},
                     {"silent_relay", object_of(timings.leaving_silent)}};
  json::object& resuming = out["resume_ms"].emplace_object();
  for (const auto& [name, waits] : timings.resuming) resuming[name] = object_of(waits);
  json::object responses;
  for (const auto& [name, response] : timings.responses) {
    responses[name] = {{"faults", response.faults},
                       {"rerouted_ms", object_of(response.rerouted)},
                       {"never_rerouted", response.never_rerouted},
                       {"ended_first", response.ended_first},
                       {"rerouted_unprotected", response.rerouted_unprotected},
                       {"named_ms", object_of(response.named)}};
  }
  out["responses"] = std::move(responses);
}

json::object object_of(const Holdings& held) {
  return {{"processes", held.processes},     {"rss_mb", held.rss_mb},   {"heap_mb", held.heap_mb},
          {"descriptors", held.descriptors}, {"disk_mb", held.disk_mb}, {"ledger_mb", held.ledger_mb}};
}

json::object object_of(const HostTotals& host) {
  json::array resources;
  for (const ResourceSample& sample : host.resources) {
    resources.push_back({{"at_ms", sample.at_ms},
                         {"relays", object_of(sample.relays)},
                         {"gateways", object_of(sample.gateways)},
                         {"coordinator", object_of(sample.coordinator)}});
  }
  return {{"processes", host.processes},
          {"cpu_seconds", host.relays.cpu_seconds + host.gateways.cpu_seconds},
          {"lab_cpu_seconds", host.lab_cpu_seconds},
          {"cores",
           {{"all", host.load.cores},
            {"user", host.load.user},
            {"kernel", host.load.kernel},
            {"awaiting_disk", host.load.awaiting_disk},
            {"stolen", host.load.stolen}}},
          {"resources", std::move(resources)}};
}

json::object object_of(const Breakdown& waits) {
  return {{"mean_ms", waits.mean_ms},
          {"least_mean_ms", waits.least_mean_ms},
          {"held_by", json::value_from(waits.held_by)},
          {"by_faults", json::value_from(waits.by_faults)},
          {"busiest_sender", waits.busiest_sender},
          {"from_that_sender", waits.from_that_sender}};
}

json::object object_of(const RoleLoad& role) {
  return {{"computing", role.sum.computing},
          {"sending", role.sum.sending},
          {"storing", role.sum.storing},
          {"queued", role.sum.queued},
          {"busiest", role.busiest},
          {"busiest_running", role.sum.busiest_running},
          {"busiest_queued", role.sum.busiest_queued}};
}

json::object object_of(const Finishes& finishes) {
  return {{"half_ms", finishes.half_ms},
          {"nine_tenths_ms", finishes.nine_tenths_ms},
          {"last_ms", finishes.last_ms},
          {"last", finishes.last}};
}

json::object object_of(const TimeSpent& spent) {
  return {{"least_ack_ms", object_of(spent.least)}, {"least_last_receipt_ms", spent.least_last_receipt_ms},
          {"sent", object_of(spent.sent)},          {"receipted", object_of(spent.receipted)},
          {"all_batches", object_of(spent.all)},    {"slowest_batches", object_of(spent.slowest)},
          {"relays", object_of(spent.relays)},      {"gateways", object_of(spent.gateways)}};
}

void add_usage(json::object& out, const Report& report) {
  const HostTotals all = report.all_hosts();
  const double seconds = all.window_ms / 1e3;
  out["processes"] = all.processes;
  out["seconds"] = seconds;
  out["cpu_seconds"] = {{"relays", all.relays.cpu_seconds}, {"gateways", all.gateways.cpu_seconds}};
  out["cores"] = {{"nodes", ratio(all.relays.cpu_seconds + all.gateways.cpu_seconds, seconds)},
                  {"lab", ratio(all.lab_cpu_seconds, seconds)}};
  out["peak_rss_mb"] = {{"relay", all.relays.peak_rss_mb},
                        {"gateway", all.gateways.peak_rss_mb},
                        {"honest_relay", all.honest_relay_peak_rss_mb}};
  if (all.idle_ms > 0) {
    out["idle"] = {{"seconds", all.idle_ms / 1e3},
                   {"bytes", all.idle_links.bytes},
                   {"dollars_per_day", all.idle_dollars_per_day()},
                   {"cores", all.idle_cpu_seconds / (all.idle_ms / 1e3)}};
  }
  json::array hosts;
  for (const HostTotals& host : report.hosts) hosts.push_back(object_of(host));
  out["hosts"] = std::move(hosts);
}

}  // namespace

std::string to_json(const Report& report) {
  json::object out{{"version", kReportVersion}};
  add_verdict(out, report);
  add_bill(out, report);
  add_timings(out, report.timings);
  add_usage(out, report);
  out["time_spent"] = object_of(report.time_spent);
  return json::serialize(out) + "\n";
}

}  // namespace relaymesh::lab
