#include "lab/workload.h"

#include <algorithm>

#include "base/codec.h"
#include "crypto/hash.h"
#include "network/network_files.h"

namespace relaymesh::lab {
namespace {

constexpr double kLatestMs = 7 * 24 * 3600e3;
constexpr uint64_t kLargestBatchBytes = uint64_t{1} << 40;

Result<std::vector<Batch>> load_trace(const std::filesystem::path& path, const network::Network& network) {
  RM_ASSIGN(const auto table, network::Table::read(path, {{"at_ms", "from", "to", "bytes"}, {"channel"}}));
  std::vector<Batch> batches;
  for (const network::Row& row : table.rows()) {
    RM_ASSIGN(const double due_ms, row.number("at_ms", 0, kLatestMs));
    RM_ASSIGN(const NodeId from, network::node_in(row, "from", network));
    RM_ASSIGN(const NodeId to, network::node_in(row, "to", network));
    RM_ASSIGN(const uint64_t bytes, row.whole_number("bytes", kLargestBatchBytes));
    const auto session = find_session(network, from, to);
    if (!session) return row.fault("sessions.csv has no session from {:?} to {:?}", row.text("from"), row.text("to"));
    const std::string_view channel = row.text("channel");
    if (!network.has_channel(from, to, channel))
      return row.fault("sessions.csv gives that session no channel {:?}", channel);
    batches.push_back({due_ms, *session, bytes, std::string(channel)});
  }
  return batches;
}

Result<Schedule> load_faults(const std::filesystem::path& path, const network::Network& network, uint32_t members,
                             const Sites& sites) {
  Schedule faults;
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) return faults;
  RM_ASSIGN(const auto table, network::Table::read(path, {{"at_ms", "action", "target"}, {"arg"}}));
  for (const network::Row& row : table.rows()) {
    RM_ASSIGN(const double at_ms, row.number("at_ms", 0, kLatestMs));
    auto fault = parse_fault(network, row.text("action"), row.text("target"), row.text("arg"), members, sites);
    if (!fault) return row.fault("{}", fault.error().message);
    faults.emplace(at_ms, std::move(*fault));
  }
  return faults;
}

}  // namespace

Workload::Workload(network::Network network_, std::vector<Batch> batches_, Schedule faults_)
    : network(std::move(network_)),
      batches(std::move(batches_)),
      by_session(network.sessions().size()),
      faults(std::move(faults_)) {
  std::ranges::stable_sort(batches, {}, &Batch::due_ms);
  for (BatchIndex i = 0; i < batches.size(); ++i) {
    by_session[batches[i].session].push_back(i);
    by_channel[{batches[i].session, batches[i].channel}].push_back(i);
  }
}

std::string Workload::digest() const {
  Writer writer;
  for (const network::Node& node : network.nodes()) writer.text(node.name);
  for (const network::Link& link : network.links()) {
    writer.varint(index(link.from)).varint(index(link.to)).real(link.price_per_gb);
  }
  for (const network::Session& session : network.sessions()) {
    writer.varint(index(session.from)).varint(index(session.to)).varint(session.z);
  }
  for (const Batch& batch : batches)
    writer.real(batch.due_ms).varint(batch.session).varint(batch.bytes).raw(as_bytes(batch.channel));
  for (const auto& [at_ms, fault] : faults) writer.real(at_ms).text(fault.name());
  return to_hex(crypto::sha256(writer.view()));
}

Result<network::Network> load_lab_network(const std::filesystem::path& folder,
                                          std::optional<network::Surplus> surplus) {
  RM_ASSIGN(network::Network network, network::load_network(folder));
  if (network.find_node(kCoordinatorName)) {
    return fail("{}: the lab keeps the id \"coordinator\" for itself: rename that node",
                (folder / "nodes.csv").string());
  }
  if (!surplus) return network;
  std::vector<network::Session> sessions = network.sessions();
  for (network::Session& session : sessions) session.surplus = *surplus;
  return network::Network(network.nodes(), network.links(), std::move(sessions), network.contracts());
}

Result<Workload> load_workload(const std::filesystem::path& folder, std::optional<network::Surplus> surplus,
                               uint32_t members, const Sites& sites) {
  RM_ASSIGN(network::Network network, load_lab_network(folder, surplus));
  RM_ASSIGN(std::vector<Batch> batches, load_trace(folder / "trace.csv", network));
  RM_ASSIGN(Schedule faults, load_faults(folder / "faults.csv", network, members, sites));
  return Workload(std::move(network), std::move(batches), std::move(faults));
}

}  // namespace relaymesh::lab
