#pragma once

#include <filesystem>
#include <map>

#include "lab/fault.h"

namespace relaymesh::lab {

/// A batch's place in the trace, once that is sorted by time.
using BatchIndex = uint32_t;

struct Batch {
  double due_ms = 0;
  SessionIndex session = 0;
  uint64_t bytes = 0;
  std::string channel;
};

/// A session alone stands for its unnamed channel.
struct Channel {
  Channel(SessionIndex session, std::string name = {}) : session(session), name(std::move(name)) {}

  SessionIndex session;
  std::string name;

  /// To end a query with.
  [[nodiscard]] std::string parameter(char separator = '&') const {
    return name.empty() ? "" : separator + ("channel=" + name);
  }
  auto operator<=>(const Channel&) const = default;
};

/// By time in milliseconds, then as the file has them.
using Schedule = std::multimap<double, Fault>;

struct Workload {
  network::Network network;
  std::vector<Batch> batches;                       ///< By time, then as the file has them.
  std::vector<std::vector<BatchIndex>> by_session;  ///< Each in the order of submission.
  Schedule faults;
  std::map<Channel, std::vector<BatchIndex>> by_channel;  ///< Only those with batches.

  Workload(network::Network network, std::vector<Batch> batches, Schedule faults);

  [[nodiscard]] double trace_ms() const { return batches.empty() ? 0 : batches.back().due_ms; }
  /// Tells one trace on one network from another.
  [[nodiscard]] std::string digest() const;
};

/// Reads the three files of a network. A `surplus` replaces every session's own.
Result<network::Network> load_lab_network(const std::filesystem::path& folder, std::optional<network::Surplus> surplus);

/// Adds trace.csv, and faults.csv if there is one. Faults may name so many members of each bank.
Result<Workload> load_workload(const std::filesystem::path& folder, std::optional<network::Surplus> surplus,
                               uint32_t members = 0, const Sites& sites = {});

}  // namespace relaymesh::lab
