#include "node/map_files.h"

#include <fmt/format.h>

#include "base/files.h"
#include "io/log.h"
#include "network/signed_map.h"
#include "node/key_file.h"

namespace relaymesh::node {
namespace {

Result<SignedMap> read_map(const MapSettings& settings, const std::filesystem::path& path) {
  RM_ASSIGN(const Bytes bytes, read_file(path, network::kMaxSignedMapBytes));
  return accept_map(settings, nullptr, Buffer::copy_of(bytes)).map_error([&](const Error& error) {
    return Error{fmt::format("{}: {}", path.string(), error.message)};
  });
}

}  // namespace

std::filesystem::path kept_map_path(const MapSettings& settings) { return settings.data_dir / "map"; }

Result<SignedMap> accept_map(const MapSettings& settings, const network::MapPtr& current, Buffer bytes) {
  RM_ASSIGN(const auto operator_keys, read_public_keys(settings.operator_key_file));
  RM_ASSIGN(network::Map map, network::verify_map(bytes.view(), operator_keys));
  if (current) RM_TRY(network::check_succession(*current, map));
  return SignedMap{std::make_shared<const network::Map>(std::move(map)), std::move(bytes)};
}

Result<SignedMap> load_map(const MapSettings& settings) {
  std::vector<std::filesystem::path> paths;
  if (std::error_code error; std::filesystem::exists(kept_map_path(settings), error)) {
    paths.push_back(kept_map_path(settings));
  }
  if (!settings.map_file.empty()) paths.push_back(settings.map_file);
  if (paths.empty()) return fail("there is no map yet; set `map_file` to one that the operator has signed");

  SignedMap newest;
  std::vector<std::string> faults;
  for (const std::filesystem::path& path : paths) {
    Result<SignedMap> found = read_map(settings, path);
    if (!found) {
      faults.push_back(found.error().message);
    } else if (!newest.map || found->map->version > newest.map->version) {
      newest = std::move(*found);
    }
  }
  if (!newest.map) return fail("{}", fmt::join(faults, "; "));
  for (const std::string& fault : faults) io::log_warning("map_file_unusable", {{"reason", fault}});
  return newest;
}

}  // namespace relaymesh::node
