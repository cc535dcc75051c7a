#include "coordinator/allocation_cache.h"

#include "base/codec_parts.h"
#include "base/files.h"
#include "network/signed_map.h"
#include "planner/advice_codec.h"

namespace relaymesh::coordinator {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr std::string_view kExtension = ".allocation";
constexpr std::string_view kTrailsName = "trails";
constexpr size_t kMaxFileBytes = size_t{1} << 30;
constexpr size_t kMostFiles = 16;

std::filesystem::path path_for(const PlanningSettings& settings, const network::Map& map) {
  Writer inputs;
  inputs.fixed(kFormatVersion).text(RELAYMESH_VERSION).raw(network::planning_digest(map));
  inputs.varint(settings.recoding ? 1 : 0);
  return settings.cache_dir / (to_hex(crypto::sha256(inputs.view())) + std::string(kExtension));
}

Status remove_oldest(const std::filesystem::path& folder) {
  RM_ASSIGN(const auto paths, list_files(folder, kExtension));
  std::error_code error;
  std::vector<std::pair<std::filesystem::file_time_type, std::filesystem::path>> by_age;
  by_age.reserve(paths.size());
  for (const auto& path : paths) by_age.emplace_back(std::filesystem::last_write_time(path, error), path);
  std::ranges::sort(by_age);
  for (size_t i = 0; i + kMostFiles < by_age.size(); ++i) std::filesystem::remove(by_age[i].second, error);
  return {};
}

/// Empty unless the file is whole.
Bytes read_checked(const std::filesystem::path& path) {
  const Bytes bytes = read_file(path, kMaxFileBytes).value_or(Bytes());
  Reader file(bytes);
  const crypto::Digest checksum = file.array<32>();
  const ByteView body = file.rest();
  return crypto::sha256(body) == checksum ? to_bytes(body) : Bytes();
}

Status write_checked(const std::filesystem::path& path, ByteView body) {
  return replace_file(path, Writer().raw(crypto::sha256(body)).raw(body).view());
}

}  // namespace

std::optional<PricedAllocation> find_cached(const PlanningSettings& settings, const network::Map& map) {
  const Bytes body = read_checked(path_for(settings, map));
  Reader in(body);
  const size_t sessions = map.network.sessions().size();
  std::vector<double> three_copies = read_list(in, sessions, read_amount);
  Result<planner::Allocation> allocation = planner::decode_allocation(in.rest());
  if (!allocation || allocation->verdicts.size() != sessions || three_copies.size() != sessions) return std::nullopt;
  return PricedAllocation{std::move(*allocation), std::move(three_copies)};
}

Status cache(const PlanningSettings& settings, const network::Map& map, const PricedAllocation& priced) {
  Writer body;
  write_list(body, priced.three_copies_per_gb, [](Writer& out, double dollars) { out.real(dollars); });
  body.raw(planner::encode_allocation(priced.allocation));
  RM_TRY(write_checked(path_for(settings, map), body.view()));
  return remove_oldest(settings.cache_dir);
}

planner::Trails find_trails(const PlanningSettings& settings) {
  const Bytes body = read_checked(settings.cache_dir / kTrailsName);
  Reader in(body);
  planner::Trails trails;
  if (in.text(in.remaining()) != RELAYMESH_VERSION) return trails;
  while (in.remaining() > 0) {
    const NodeId from = read_node(in);
    const NodeId to = read_node(in);
    trails.by_session[{from, to}].push_back(to_bytes(in.blob(in.remaining())));
  }
  return trails;
}

Status keep_trails(const PlanningSettings& settings, const planner::Trails& trails) {
  Writer body;
  body.text(RELAYMESH_VERSION);
  for (const auto& [ends, of_session] : trails.by_session) {
    for (const Bytes& trail : of_session) body.varint(index(ends.first)).varint(index(ends.second)).blob(trail);
  }
  return write_checked(settings.cache_dir / kTrailsName, body.view());
}

}  // namespace relaymesh::coordinator
