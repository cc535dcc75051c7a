#pragma once

#include <limits>
#include <string>
#include <vector>

#include "base/result.h"
#include "lab/workload.h"
#include "protocol/reports.h"
#include "wire/frames.h"

// What a run leaves to be judged. Times are in milliseconds from the start of the trace.

namespace relaymesh::lab {

inline constexpr double kNever = 1e18;
/// How long the mesh may take to notice that a fault has begun or ended.
inline constexpr double kGraceMs = 2000;
/// After a fault, how long it may take to be back on its cheapest plans, and its shards with their usual members.
inline constexpr double kRecoveryMs = 5000;

/// How often a node notes the sampled symbols that are still waiting in it.
inline constexpr Duration kSightEvery = 250ms;
/// The time of a note in a record that does not have it.
inline constexpr double kUntimed = -kNever;

/// A time in which one process or link had a fault.
struct Spell {
  bool on_link = false;
  uint32_t place = 0;  ///< The process's slot, or the link.
  std::string name;    ///< Of the action or the misbehaviour.
  bool total = false;  ///< Nothing got through.
  double from_ms = 0;
  double until_ms = kNever;
  uint32_t member = 0;  ///< If it was on one member of the bank at `place`.

  [[nodiscard]] bool is_death() const { return name == "kill" || name == "wipe"; }
};

/// A sender's account of a session, from now until its next.
struct SessionView {
  double at_ms = 0;
  SessionIndex session = 0;
  protocol::SessionState state = protocol::SessionState::kProtected;
  planner::Plan plan;
};

/// What one gateway's sessions did since its last such note.
struct Activity {
  double from_ms = 0;
  double until_ms = 0;
  std::vector<SessionIndex> sending;    ///< Symbols of their data left.
  std::vector<SessionIndex> advancing;  ///< More of their stream was acknowledged.
  /// For each of `sending`, the size of the generations that left for the first time.
  std::vector<uint64_t> launched_bytes;
};

/// What holds a session back, from now until its next such note. docs/contributors/lab.md has the words.
struct Hold {
  double at_ms = 0;
  SessionIndex session = 0;
  std::string by;
};

/// Frames that a node's core dropped in that time, for one reason.
struct Drops {
  double from_ms = 0;
  double until_ms = 0;
  NodeId node{};
  std::string reason;
  uint64_t frames = 0;
};

/// What one process's sessions count, since it started.
struct GatewayTotals {
  uint64_t process = 0;
  bool before_trace = false;
  uint64_t stream_bytes = 0;
  uint64_t generations = 0;
  uint64_t recoded_generations = 0;
  uint64_t resent_generations = 0;
  uint64_t undecodable = 0;
  protocol::BillParts bytes;
  protocol::BillParts dollars;

  /// Adds the other's counts, `times` times.
  void add(const GatewayTotals& other, int times = 1);
};

struct Replan {
  double at_ms = 0;
  double took_ms = 0;
};

struct Accusation {
  double at_ms = 0;
  NodeId relay{};
};

/// A sampled generation, as its sender launched it.
struct Launch {
  double at_ms = 0;
  uint64_t sample = 0;
  SessionIndex session = 0;
  wire::Plan plan;
  double plan_since_ms = 0;
};

/// Symbols of a sampled generation that the node at the edge's end accepted.
struct Crossing {
  uint64_t sample = 0;
  uint16_t edge = 0;
  uint32_t symbols = 0;
  double at_ms = kUntimed;
};

enum class Whereabouts : uint8_t {
  kQueued,   ///< The core still has them.
  kDropped,  ///< It no longer has, and never sent them.
  kWritten,  ///< The link takes them now.
  kOnLink,   ///< The next node's core has yet to take them.
  kPassed,   ///< The link no longer holds them.
};

/// Where the node at the edge's start saw symbols of a sampled generation that were to cross it.
struct Sighting {
  double at_ms = 0;
  uint64_t sample = 0;
  uint16_t edge = 0;
  Whereabouts where = Whereabouts::kQueued;
};

/// Symbols of a sampled generation whose turn to cross the edge came while the relay at its start misbehaved.
struct Seizure {
  uint64_t sample = 0;
  uint16_t edge = 0;
};

/// Symbols of a sampled generation that were waiting to cross the edge when its link went down.
struct Stranding {
  double at_ms = 0;
  uint64_t sample = 0;
  uint16_t edge = 0;
};

/// A frame that went to a relay which its session's policy forbids.
/// Each node notes only the first, for one session, relay and reporter.
struct Trespass {
  SessionIndex session = 0;
  NodeId relay{};
  std::string what;
  std::optional<NodeId> reporter;  ///< Of link state. That node chose the route.
};

/// What the lab sees from inside the nodes.
struct Observations {
  std::vector<SessionView> views;
  std::vector<Activity> activity;
  std::vector<GatewayTotals> totals;
  std::vector<Replan> replans;
  std::vector<Accusation> accusations;
  std::vector<Launch> launches;
  std::vector<Crossing> crossings;
  std::vector<Seizure> seizures;
  std::vector<Trespass> trespasses;
  std::vector<Stranding> strandings;
  std::vector<Sighting> sightings;
  std::vector<Hold> holds;
  std::vector<Drops> drops;
};

/// Whether a receipt proves what it says.
enum class Soundness : uint8_t { kUnchecked, kSound, kMalformed, kBadProof, kBadSignature };
using Sha256 = std::array<uint8_t, 32>;

/// A batch, as the sending bank saw it.
struct Submission {
  BatchIndex batch = 0;
  uint32_t attempts = 0;
  bool accepted = false;
  double receipt_ms = kNever;
  uint64_t receipt_seq = 0;
  bool receipt_exact = false;  ///< It names this batch, its size and its SHA-256.
  Soundness soundness = Soundness::kUnchecked;
  /// These are not in the record's file, since they are checked before that is written.
  Sha256 receipt_sha256{};
  std::string unchecked_receipt;
};

/// An answer of `422 infeasible` or `503 checking_routes`.
struct Refusal {
  SessionIndex session = 0;
  double asked_ms = 0;
  double answered_ms = 0;
  bool in_doubt = false;  ///< It was the 503.
};

/// One entry of an inbox, as the receiving bank read it.
struct Reading {
  static constexpr BatchIndex kUnknown = std::numeric_limits<BatchIndex>::max();

  SessionIndex session = 0;
  uint64_t seq = 0;
  BatchIndex batch = kUnknown;
  bool exact = false;
};

/// Where the receiving bank gave up on a gateway that had neither served nor denied the entry.
struct Unread {
  SessionIndex session = 0;
  uint64_t from_seq = 0;
  std::string channel;
};

struct LinkTotals {
  uint64_t bytes = 0;  ///< Without the rejected ones.
  uint64_t rejected_bytes = 0;
  uint64_t recoded_bytes = 0;
  uint64_t repair_bytes = 0;
  uint64_t control_bytes = 0;
  double dollars = 0;
  /// In IP bytes, as they would be with 1,500-byte packets. Junk is what attackers add, and is no part of the others.
  uint64_t wire_bytes = 0;
  double wire_dollars = 0;
  uint64_t junk_wire_bytes = 0;
  double junk_wire_dollars = 0;

  void add(const LinkTotals& other);
};

/// What one host's links had carried by then.
struct MeterReading {
  double at_ms = 0;
  uint64_t wire_bytes = 0;
  double wire_dollars = 0;
};

/// What some processes hold between them.
struct Holdings {
  uint32_t processes = 0;
  double rss_mb = 0;
  double heap_mb = 0;  ///< In use.
  uint64_t descriptors = 0;
  double disk_mb = 0;  ///< Without the ledger, which is kept for months.
  double ledger_mb = 0;
};

/// Of the running nodes on one host.
struct ResourceSample {
  double at_ms = 0;
  Holdings relays;
  Holdings gateways;
  Holdings coordinator;
};

struct RoleUsage {
  double cpu_seconds = 0;
  double peak_rss_mb = 0;
};

/// What one node's threads did during the trace, in cores.
struct NodeLoad {
  NodeId node{};
  double computing = 0;  ///< In its own code.
  double sending = 0;    ///< In the kernel: sockets, wake-ups and memory.
  double storing = 0;    ///< On the threads that use the disk.
  double queued = 0;     ///< Ready to run, with no processor free.
  /// Of the thread that ran most.
  double busiest_running = 0;
  double busiest_queued = 0;
};

/// What one host's processors did during the trace, in cores, whichever program they ran.
struct HostLoad {
  uint32_t cores = 0;
  double user = 0;
  double kernel = 0;
  double awaiting_disk = 0;
  double stolen = 0;  ///< By the hypervisor.
  std::vector<NodeLoad> nodes;
};

/// One host's measures, from the first batch to the last receipt. Its meters run on until the last surplus.
struct HostTotals {
  uint32_t host = 0;
  uint32_t processes = 0;
  double window_ms = 0;
  double closed_ms = 0;
  LinkTotals links;
  uint64_t kernel_bytes = 0;
  RoleUsage relays;
  RoleUsage gateways;
  double honest_relay_peak_rss_mb = 0;
  double lab_cpu_seconds = 0;
  double idle_ms = 0;
  LinkTotals idle_links;
  double idle_cpu_seconds = 0;
  std::vector<ResourceSample> resources;
  std::vector<std::string> crashes;
  std::vector<MeterReading> meter_readings;
  bool closed_while_sending = false;
  HostLoad load;

  [[nodiscard]] double idle_dollars_per_day() const { return idle_links.dollars * to_ms(24h) / idle_ms; }
};

/// What the allocator says of a session.
struct Optimum {
  bool feasible = false;
  double per_gb = 0;
  double link_bytes = 0;
};

/// How a run was set up, which is the same on all its hosts.
struct Setup {
  std::string workload_digest;
  uint32_t hosts = 1;
  bool compressible = false;
  uint32_t copies = 0;
  std::vector<network::Surplus> surplus;  ///< For each session.
  bool recoding = true;
  bool exact_optimum = false;
};

struct Record {
  Setup setup;
  std::vector<Optimum> optima;  ///< For each session.
  std::vector<HostTotals> hosts;
  std::vector<Spell> spells;
  std::vector<Submission> submissions;
  std::vector<Refusal> refusals;
  std::vector<Reading> readings;  ///< In the order of each inbox.
  Observations seen;
  std::vector<Unread> unread;
};

template <typename T>
void append(std::vector<T>& to, std::vector<T> from) {
  to.insert(to.end(), std::make_move_iterator(from.begin()), std::make_move_iterator(from.end()));
}
/// Keeps only the newest totals of each process from before the trace, and from after its start.
void append(Observations& to, Observations from);

/// Joins the records of a run's hosts. Refuses unless they are exactly those.
Result<Record> merge(std::vector<Record> parts);

/// Refuses a record of another workload, or one that names what the workload lacks.
Status check_belongs(const Record& record, const Workload& workload);

std::string encode(const Observations& observations);
Result<Observations> decode_observations(std::string_view text);
std::string encode(const Record& record);
Result<Record> decode_record(std::string_view text);

}  // namespace relaymesh::lab
