#pragma once

#include <filesystem>
#include <set>

#include "network/network.h"
#include "network/table.h"

namespace relaymesh::network {

inline constexpr size_t kMaxNodes = 10'000;
inline constexpr size_t kMaxLinks = 200'000;
inline constexpr size_t kMaxSessions = 100'000;
inline constexpr size_t kMaxNameBytes = 128;
inline constexpr uint32_t kMaxZ = 32;
inline constexpr double kMaxPricePerGb = 1e4;
inline constexpr double kMaxMbps = 1e9;
inline constexpr double kMaxGbPerMonth = 1e12;
inline constexpr double kMaxDollarsPerMonth = 1e12;
inline constexpr double kMaxLatencyMs = 60'000;

/// Reads and validates nodes.csv, links.csv and sessions.csv, with prices.csv and contracts.csv if they are there. Ids
/// follow the order of the rows.
Result<Network> load_network(const std::filesystem::path& folder);

/// The links between one pair of nodes that could be rented.
struct Candidate {
  std::vector<Link> links;  ///< One, or one each way.
  double dollars_per_month = 0;
};

struct Candidates {
  std::vector<Candidate> pairs;
  size_t known_links = 0;  ///< Rows for links that the network has already, which are left out.
};

/// A file with the columns of links.csv and perhaps `dollars_per_month`, for the network that is in `folder`.
Result<Candidates> load_candidates(const std::filesystem::path& path, const std::filesystem::path& folder,
                                   const Network& network);

/// False too if that cannot be told, so that reading it names the cause.
bool is_absent(const std::filesystem::path& path);
std::set<std::string, std::less<>> carriers_of(const Network& network);
/// As `matches`, for names that people typed.
bool matches_in_any_spelling(Node node, std::string_view item);

/// The node that a cell of any table names.
Result<NodeId> node_in(const Row& row, std::string_view column, const Network& network);

enum class NodeState : uint8_t { kActive, kDraining, kRevoked, kClosing };

/// enrolments.csv, whose columns docs/operators/map.md gives.
Result<Table> read_enrolment_table(const std::filesystem::path& path);
/// Of a row of that table. Only a relay drains, and only a bank closes.
Result<NodeState> state_in(const Row& row, bool is_relay);
/// For each node, by the folder's enrolments.csv. A node that is not enrolled yet counts as active.
Result<std::vector<NodeState>> load_states(const std::filesystem::path& folder, const Network& network);

}  // namespace relaymesh::network
