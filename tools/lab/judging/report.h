#pragma once

#include "lab/judging/bill.h"
#include "lab/judging/checks.h"
#include "lab/judging/steady.h"
#include "lab/judging/time_spent.h"
#include "lab/judging/timings.h"

namespace relaymesh::lab {

/// All that is concluded from a run.
struct Report {
  Setup setup;
  std::vector<HostTotals> hosts;
  Verdict verdict;
  Timings timings;
  Bill bill;
  SteadyState steady;
  TimeSpent time_spent;
  double goodput_mbps = 0;
  /// Until the last batch was due. It leaves out the draining of a backlog, which ends at one session's pace.
  double goodput_during_trace_mbps = 0;
  /// What the nodes' cores dropped, by reason.
  std::map<std::string, uint64_t> dropped_frames;
  /// The promises that broke, and the nodes that crashed. Empty if the run passes.
  std::vector<std::string> failures;
  /// What was not judged, and why.
  std::vector<std::string> skipped;

  /// The record is of this workload, and of all its hosts.
  static Report of(const Workload& workload, const Record& record);

  /// Sums over the hosts, but the longest window and the highest peaks.
  [[nodiscard]] HostTotals all_hosts() const;
};

/// docs/contributors/lab.md explains the main fields.
std::string to_json(const Report& report);
std::string summarise(const Report& report);

}  // namespace relaymesh::lab
