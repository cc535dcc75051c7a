#include "coordinator/allocation_cache.h"

#include "base/codec_parts.h"
#include "base/files.h"
#include "network/signed_map.h"
#include "planner/advice_codec.h"

namespace relaymesh::coordinator {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr std::string_view kExtension = ".allocation";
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

}  // namespace

std::optional<PricedAllocation> find_cached(const PlanningSettings& settings, const network::Map& map) {
  const Bytes bytes = read_file(path_for(settings, map), kMaxFileBytes).value_or(Bytes());
  Reader file(bytes);
  const crypto::Digest checksum = file.array<32>();
  const ByteView body = file.rest();
  if (crypto::sha256(body) != checksum) return std::nullopt;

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
  RM_TRY(replace_file(path_for(settings, map), Writer().raw(crypto::sha256(body.view())).raw(body.view()).view()));
  return remove_oldest(settings.cache_dir);
}

}  // namespace relaymesh::coordinator
