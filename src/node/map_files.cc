#include "node/map_files.h"

#include "base/files.h"
#include "io/log.h"
#include "network/signed_map.h"
#include "node/operator_keys_file.h"
#include "wire/limits.h"

namespace relaymesh::node {
namespace {

Status check_holder(const network::Map& map, std::string_view holder) {
  if (!map.view_of) return {};
  const bool is_outsiders = *map.view_of == network::kOutsider;
  const std::string owner = is_outsiders ? "a withdrawn node" : map.network.node(*map.view_of).name;
  if (holder.empty()) return fail("this is only the view of {}, and a coordinator needs the whole map", owner);
  if (!is_outsiders && owner != holder) return fail("this is the view of {}, and not of {}", owner, holder);
  return {};
}

network::Quorum keys_seen(const MapSettings& settings) {
  return read_operator_keys(seen_keys_path(settings)).value_or(network::OperatorKeys()).present;
}

/// Only a key that is new here may undo a thief's map. With any other, an old map could be played again.
bool takes_over(const MapSettings& settings, const network::Map& current, const network::Map& next) {
  if (!network::is_disowned(current, next.operator_keys.for_new_maps())) return false;
  const network::Quorum seen = keys_seen(settings);
  return seen.threshold == 1 && seen.count(next.approvals) == 0 &&
         current.operator_keys.present.count(next.approvals) == 0;
}

Status check_follows(const MapSettings& settings, const network::Map& current, const network::Map& next) {
  const bool widens = current.view_of == network::kOutsider && next.view_of != network::kOutsider;
  const bool has_gained_signatures = !network::check_authority(current, next.operator_keys.for_new_maps());
  if (next.root == current.root && (widens || has_gained_signatures))
    return network::check_keeps_handovers(current, next);
  if (takes_over(settings, current, next)) return network::check_takeover(current, next);
  RM_TRY(network::check_succession(current, next));
  return network::check_keeps_tombstones(current, next);
}

/// Judges every map that a role takes, wherever it comes from.
Status check_agrees(const MapSettings& settings, const KnownMaps& known, const network::Map& next) {
  if (known.current) RM_TRY(check_follows(settings, *known.current, next));
  return known.shown ? network::check_fits_shown_keys(*known.shown, next) : Status();
}

network::MapPtr inspect_file(const std::filesystem::path& path) {
  auto map = read_file(path, network::kMaxSignedMapBytes).and_then(network::inspect_map);
  return map ? std::make_shared<const network::Map>(std::move(*map)) : nullptr;
}

std::filesystem::path sound_kept_path(const MapSettings& settings) {
  std::error_code error;
  const bool is_damaged =
      std::filesystem::is_regular_file(kept_map_path(settings), error) && !inspect_file(kept_map_path(settings));
  return is_damaged && inspect_file(map_copy_path(settings)) ? map_copy_path(settings) : kept_map_path(settings);
}

auto in_file(const std::filesystem::path& path) {
  return [path](const Error& error) { return Error{fmt::format("{}: {}", path.string(), error.message)}; };
}

enum class Source : uint8_t { kOffered, kKept };

Result<SignedMap> open_map(const MapSettings& settings, const KnownMaps& known, Buffer bytes, std::string_view holder,
                           Source source) {
  RM_ASSIGN(const auto operator_keys, read_operator_keys(settings.operator_key_file));
  RM_ASSIGN(network::Map map,
            network::verify_map(bytes.view(), source == Source::kKept ? operator_keys : operator_keys.for_new_maps()));
  map.operator_keys = operator_keys;
  if (source == Source::kKept && !network::check_authority(map, operator_keys.for_new_maps())) {
    // As when it was taken, or the present keys would count as seen, and could not undo a thief's map.
    const auto vouches = [&](const auto& former) { return former.quorum.is_met_by(map.approvals); };
    map.operator_keys.present = std::ranges::find_if(operator_keys.former, vouches)->quorum;
  }
  RM_TRY(check_holder(map, holder));
  if (!holder.empty() && map.wire_version != 0 &&
      (map.wire_version < wire::kOldestVersion || map.wire_version > wire::kVersion)) {
    return fail("map version {} turns on version {} of the wire, and this program speaks {} to {}; upgrade it",
                map.version, map.wire_version, wire::kOldestVersion, wire::kVersion);
  }
  RM_TRY(check_agrees(settings, known, map));
  return SignedMap{std::make_shared<const network::Map>(std::move(map)), std::move(bytes)};
}

Result<SignedMap> read_map(const MapSettings& settings, const std::filesystem::path& path, std::string_view holder,
                           Source source = Source::kOffered) {
  RM_ASSIGN(const Bytes bytes, read_file(path, network::kMaxSignedMapBytes));
  return open_map(settings, {}, Buffer::copy_of(bytes), holder, source).map_error(in_file(path));
}

/// Whether `file` is simply behind, as it is once a later map has come from the coordinator.
bool is_superseded(const MapSettings& settings, const network::Map& file, const network::Map& current) {
  return file.version < current.version && (file.mesh.empty() || file.mesh == current.mesh) &&
         !takes_over(settings, current, file);
}

}  // namespace

std::filesystem::path kept_map_path(const MapSettings& settings) { return settings.data_dir / "map"; }

std::filesystem::path map_copy_path(const MapSettings& settings) { return settings.data_dir / "map.copy"; }

std::filesystem::path kept_keys_path(const MapSettings& settings) { return settings.data_dir / "keys.map"; }

std::filesystem::path archived_map_path(const MapSettings& settings, uint64_t version) {
  return settings.data_dir / "maps" / fmt::format("{}.map", version);
}

std::filesystem::path seen_keys_path(const MapSettings& settings) { return settings.data_dir / "operator.seen"; }

std::optional<Buffer> more_keys_seen(const MapSettings& settings, const network::Map& taken) {
  const network::Quorum before = keys_seen(settings);
  const network::Quorum& trusted = taken.operator_keys.present;
  network::Quorum seen{before.keys, std::max(before.threshold, trusted.threshold)};
  std::ranges::copy_if(trusted.keys, std::back_inserter(seen.keys), [&](const auto& key) { return !before.has(key); });
  if (seen == before) return std::nullopt;
  return Buffer::copy_of(as_bytes(to_text(network::OperatorKeys{seen})));
}

network::MapPtr inspect_kept_map(const MapSettings& settings) { return inspect_file(sound_kept_path(settings)); }

KnownMaps inspect_kept_maps(const MapSettings& settings) {
  KnownMaps kept{inspect_kept_map(settings), inspect_file(kept_keys_path(settings))};
  if (kept.current && kept.shown && kept.shown->version <= kept.current->version) kept.shown = nullptr;
  return kept;
}

Result<SignedMap> accept_map(const MapSettings& settings, const network::MapPtr& current, Buffer bytes,
                             std::string_view holder) {
  return accept_map(settings, KnownMaps{current}, std::move(bytes), holder);
}

Result<SignedMap> accept_map(const MapSettings& settings, const KnownMaps& known, Buffer bytes,
                             std::string_view holder) {
  return open_map(settings, known, std::move(bytes), holder, Source::kOffered);
}

Result<SignedMap> accept_kept_map(const MapSettings& settings, const KnownMaps& known, Buffer bytes,
                                  std::string_view holder) {
  return open_map(settings, known, std::move(bytes), holder, Source::kKept);
}

Result<SignedMap> newer_map_file(const MapSettings& settings, const KnownMaps& known, std::string_view holder) {
  if (settings.map_file.empty()) return SignedMap();
  RM_ASSIGN(SignedMap file, read_map(settings, settings.map_file, holder));
  const Status follows = check_agrees(settings, known, *file.map);
  if (follows) return file;
  if (file.map->root == known.current->root || is_superseded(settings, *file.map, *known.current)) return SignedMap();
  return tl::unexpected(in_file(settings.map_file)(follows.error()));
}

Result<SignedMap> load_map(const MapSettings& settings, std::string_view holder) {
  std::error_code error;
  const std::filesystem::path kept_path = sound_kept_path(settings);
  if (kept_path != kept_map_path(settings))
    io::log_warning("map_file_unusable",
                    {{"reason", kept_map_path(settings).string() + " is damaged, so its copy is used"}});
  const bool has_kept = std::filesystem::exists(kept_path, error);
  if (settings.map_file.empty()) {
    if (has_kept) return read_map(settings, kept_path, holder, Source::kKept);
    return fail("there is no map yet; set `map_file` to one that the operator has signed");
  }
  Result<SignedMap> file = read_map(settings, settings.map_file, holder);
  Result<SignedMap> kept = read_map(settings, kept_path, holder, Source::kKept);
  if (file) {
    if (kept && is_superseded(settings, *file->map, *kept->map)) return kept;
    const KnownMaps known = inspect_kept_maps(settings);
    // The root does not cover the handovers, so a retired key can sign it again without them.
    const Status follows = known.current && file->map->root == known.current->root
                               ? network::check_keeps_handovers(*known.current, *file->map).and_then([&] {
                                   return check_agrees(settings, {.shown = known.shown}, *file->map);
                                 })
                               : check_agrees(settings, known, *file->map);
    if (!follows) file = tl::unexpected(in_file(settings.map_file)(follows.error()));
  }
  if (!has_kept) return file;
  if (!kept && !file) return fail("{}; {}", kept.error().message, file.error().message);
  if (!kept || !file) io::log_warning("map_file_unusable", {{"reason", (kept ? file : kept).error().message}});
  if (!file) kept->file_was_refused = true;
  return file ? file : kept;
}

Result<SignedMap> kept_map_before(const MapSettings& settings, const network::Map& next) {
  RM_ASSIGN(const Bytes bytes, read_file(sound_kept_path(settings), network::kMaxSignedMapBytes));
  RM_ASSIGN(network::Map kept, network::verify_map(bytes, network::keys_for_earlier_maps(next)));
  RM_TRY(check_holder(kept, {}));
  kept.operator_keys = next.operator_keys;
  return SignedMap{std::make_shared<const network::Map>(std::move(kept)), Buffer::copy_of(bytes)};
}

bool holds_accepted_key(const network::Enrolment& enrolment, std::span<const crypto::Identity> keys) {
  return std::ranges::any_of(keys, [&](const crypto::Identity& key) {
    return enrolment.standing(key.public_key()) == network::KeyStanding::kAccepted;
  });
}

Result<NodeId> find_self(const network::Map& map, std::string_view name, network::NodeKind kind) {
  const std::optional<NodeId> self = map.network.find_node(name);
  if (!self) return fail("version {} of the map has no node named {}; ask the operator to enrol it", map.version, name);
  if (map.network.node(*self).kind == kind) return *self;
  return fail("the map says that {} is a {}", name,
              map.network.is_relay(*self) ? "relay; run `relaymesh relay`" : "site; run `relaymesh gateway`");
}

std::string map_question(const MapSettings& settings, const network::MapPtr& held) {
  // A stolen key may have signed a version that the operator's will never pass.
  const auto keys = read_operator_keys(settings.operator_key_file);
  if (!held || (keys && !network::check_authority(*held, keys->for_new_maps()))) return "/v1/map?after=0";
  return fmt::format("/v1/map?after={}&root={}{}", held->version, to_hex(held->root),
                     held->view_of == network::kOutsider ? "&outsider=1" : "");
}

}  // namespace relaymesh::node
