#include "admin/tombstones.h"

#include <set>

#include "base/channel_id.h"
#include "base/files.h"
#include "network/authority.h"
#include "network/final_statement.h"
#include "network/signed_map.h"

namespace relaymesh::admin {
namespace {

using network::FinalStatement;
using network::NamedStatement;
using network::Tombstone;

void insert_tombstone(network::Map& map, Tombstone tombstone) {
  const auto place = std::ranges::lower_bound(map.tombstones, tombstone.key(), {}, &Tombstone::key);
  if (place == map.tombstones.end() || place->key() != tombstone.key())
    map.tombstones.insert(place, std::move(tombstone));
}

/// All that the tombstones need of a map, since there may be thousands.
struct MapOutline {
  uint64_t version = 0;
  WallTime signed_at;
  std::set<std::tuple<NodeId, NodeId, std::string>> channels;
  std::vector<network::Session> sessions;

  explicit MapOutline(const network::Map& map)
      : version(map.version), signed_at(map.signed_at), sessions(map.network.sessions()) {
    for (const network::Session& session : map.network.sessions()) {
      channels.emplace(session.from, session.to, "");
      for (const std::string& name : session.channels) channels.emplace(session.from, session.to, name);
    }
  }
};

/// For the channels that left between those two maps, unless a tombstone says so already.
void bury_dropped(network::Map& map, const MapOutline& before, const MapOutline& after) {
  const auto is_between = [&](const Tombstone& one) {
    return one.version > before.version && one.version <= after.version;
  };
  for (const auto& channel : before.channels) {
    const auto& [from, to, name] = channel;
    if (!after.channels.contains(channel) &&
        std::ranges::none_of(network::tombstones_of(map, from, to, name), is_between))
      insert_tombstone(map, {from, to, name, after.version, after.signed_at});
  }
  // A map that is missing between the two may have had other terms.
  if (after.version != before.version + 1) return;
  for (const network::Session& session : before.sessions) {
    for (const Tombstone& ended : network::tombstones_of(map, session.from, session.to, "")) {
      if (is_between(ended) && !ended.terms) map.tombstones[&ended - map.tombstones.data()].terms = session;
    }
  }
}

Result<network::Map> read_earlier_map(const std::filesystem::path& path, const network::Map& map) {
  RM_ASSIGN(const Bytes bytes, read_file(path, network::kMaxSignedMapBytes));
  RM_ASSIGN(network::Map earlier, network::inspect_map(bytes));
  if (earlier.view_of) return fail("it is only a node's view. The coordinator keeps the whole maps");
  if (!network::check_succession(earlier, map)) return fail("it is not an earlier map of this mesh");
  return earlier;
}

Result<NamedStatement> read_statement_file(const std::filesystem::path& path) {
  RM_ASSIGN(const Bytes bytes, read_file(path, network::kMaxStatementFileBytes));
  return network::parse_statement(as_text(bytes)).map_error([](const Error& error) {
    return Error{error.message + ". Save what `relaymesh statement` prints, unchanged"};
  });
}

/// One that speaks of an earlier end, or of one that is yet to come, is passed over, so old files can stay.
Status attach_statement(network::Map& map, const NamedStatement& named) {
  const FinalStatement& statement = named.statement;
  const std::optional<NodeId> from = map.network.find_node(named.from);
  const std::optional<NodeId> to = map.network.find_node(named.to);
  if (!from || !to || from == to || map.network.is_relay(*from) || map.network.is_relay(*to))
    return fail("it is not about two banks of this map");
  if (map.network.has_channel(*from, *to, named.channel)) return {};
  if (network::tombstones_of(map, *from, *to, named.channel).empty()) {
    // With no record of the maps since, the channel may have returned and left again.
    if (statement.ended_by + 1 < map.version) {
      return fail(
          "the map has no tombstone for it, and it is older than the map in use. Put the earlier maps beside "
          "it, or ask {} for a new one",
          named.bank());
    }
    insert_tombstone(map, {*from, *to, named.channel, statement.ended_by, map.signed_at});
  }
  Tombstone& latest =
      map.tombstones[&network::tombstones_of(map, *from, *to, named.channel).back() - map.tombstones.data()];
  std::optional<FinalStatement>& held = named.is_receivers ? latest.receivers : latest.senders;
  const auto age = [](const FinalStatement& one) { return std::tie(one.ended_by, one.last, one.collected); };
  if (statement.ended_by < latest.version || (held && age(statement) <= age(*held))) return {};
  if (!named.is_genuine(map))
    return fail("it is altered, or of another mesh, or its key is revoked. Ask {} for a new one", named.bank());
  if (statement.ended_by > map.version) return fail("it speaks of a later map than this one");
  held = statement;
  return {};
}

auto in_ends_file(const std::filesystem::path& path) {
  return [path](const Error& error) { return Error{fmt::format("{}: {}", path.string(), error.message)}; };
}

std::string tombstone_subject(const network::Map& map, const Tombstone& tombstone) {
  return fmt::format("session {}>{}{}{}", map.network.node(tombstone.from).name, map.network.node(tombstone.to).name,
                     tombstone.channel.empty() ? "" : ", channel ", tombstone.channel);
}

const Tombstone* find_tombstone(const network::Map& map, const Tombstone& same) {
  const auto found = std::ranges::lower_bound(map.tombstones, same.key(), {}, &Tombstone::key);
  return found != map.tombstones.end() && found->key() == same.key() ? &*found : nullptr;
}

}  // namespace

Status add_tombstones(network::Map& map, const network::Map& previous, const std::filesystem::path& folder) {
  map.tombstones = previous.tombstones;
  std::map<uint64_t, MapOutline> history{{previous.version, MapOutline(previous)}, {map.version, MapOutline(map)}};
  RM_ASSIGN(const auto maps, list_files(folder, ".map"));
  for (const std::filesystem::path& path : maps) {
    RM_ASSIGN(const network::Map earlier, read_earlier_map(path, map).map_error(in_ends_file(path)));
    history.emplace(earlier.version, MapOutline(earlier));
    for (const Tombstone& tombstone : earlier.tombstones) insert_tombstone(map, tombstone);
  }
  for (auto next = std::next(history.begin()); next != history.end(); ++next)
    bury_dropped(map, std::prev(next)->second, next->second);

  RM_ASSIGN(const auto statements, list_files(folder, ".json"));
  for (const std::filesystem::path& path : statements) {
    RM_TRY(read_statement_file(path)
               .and_then([&](const NamedStatement& named) { return attach_statement(map, named); })
               .map_error(in_ends_file(path)));
  }
  return {};
}

std::vector<std::string> list_tombstone_changes(const network::Map& before, const network::Map& after) {
  std::vector<std::string> changes;
  const Tombstone bare;
  for (const Tombstone& tombstone : after.tombstones) {
    const std::string subject = tombstone_subject(after, tombstone);
    const Tombstone* old = find_tombstone(before, tombstone);
    // The removal itself is listed already.
    const bool leaves_now = tombstone.version == after.version &&
                            before.network.has_channel(tombstone.from, tombstone.to, tombstone.channel);
    const std::string terms = tombstone.terms ? fmt::format(", with z={}", tombstone.terms->z) : "";
    if (old == nullptr && !leaves_now)
      changes.push_back(
          fmt::format("{}: gets a tombstone for its end by version {}{}", subject, tombstone.version, terms));
    if (old != nullptr && !old->terms && tombstone.terms)
      changes.push_back(fmt::format("{}: its tombstone gets its last terms{}", subject, terms));
    for (const auto side : {&Tombstone::senders, &Tombstone::receivers}) {
      const std::optional<FinalStatement>& statement = tombstone.*side;
      if (statement == (old != nullptr ? *old : bare).*side) continue;
      const std::string& bank = after.network.node(side == &Tombstone::senders ? tombstone.from : tombstone.to).name;
      changes.push_back(statement ? fmt::format("{}: {} states that it ended at batch {}, with {} collected", subject,
                                                bank, statement->last, statement->collected)
                                  : fmt::format("{}: the statement of {} is DROPPED", subject, bank));
    }
  }
  return changes;
}

std::vector<std::string> list_misstated_terms(const network::Map& before, const network::Map& after) {
  std::vector<std::string> misstated;
  for (const Tombstone& tombstone : after.tombstones) {
    const Tombstone* old = find_tombstone(before, tombstone);
    const network::Session* known = old != nullptr && old->terms ? &*old->terms : nullptr;
    if (tombstone.version == after.version) known = before.network.find_session(tombstone.from, tombstone.to);
    if (known != nullptr && tombstone.terms && *tombstone.terms != *known)
      misstated.push_back(tombstone_subject(after, tombstone) + ": its tombstone misstates its last terms");
  }
  return misstated;
}

std::vector<std::string> list_tombstone_warnings(const network::Map& before, const network::Map& after) {
  std::vector<std::string> warnings;
  for (const Tombstone& tombstone : after.tombstones) {
    const Tombstone* old = find_tombstone(before, tombstone);
    if (old != nullptr && old->senders == tombstone.senders && old->receivers == tombstone.receivers) continue;
    const std::string& from = after.network.node(tombstone.from).name;
    const std::string& to = after.network.node(tombstone.to).name;
    if (tombstone.senders && tombstone.receivers && tombstone.senders->last > tombstone.receivers->last) {
      warnings.push_back(fmt::format("{}: {} states {} batches and {} only {}, so that bank may lack some. Tell it",
                                     tombstone_subject(after, tombstone), from, tombstone.senders->last, to,
                                     tombstone.receivers->last));
    }
    if (tombstone.senders || tombstone.receivers) continue;
    warnings.push_back(fmt::format(
        "{} ends with no statement, so a disk at {} that did not see the end cannot tell whether it lacks batches. "
        "For this map or a later one, save in {}/ what {} gets from `relaymesh statement to {}`, or {} from "
        "`relaymesh statement from {}`",
        tombstone_subject(after, tombstone), to, kEndsFolder, from, PeerChannel(to, tombstone.channel).arguments(), to,
        PeerChannel(from, tombstone.channel).arguments()));
  }
  return warnings;
}

}  // namespace relaymesh::admin
