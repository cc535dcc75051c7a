#include "coordinator/incident_log.h"

#include <fstream>
#include <utility>

#include "base/codec.h"
#include "base/files.h"
#include "io/log.h"
#include "network/signed_map.h"

namespace relaymesh::coordinator {
namespace {

using Path = std::filesystem::path;

constexpr size_t kMaxDayBytes = size_t{1} << 30;
/// A bank repeats an accusation each minute while it stands.
constexpr Duration kSpellGap = 150s;
/// Relays report every 10 s, so the coordinator's view and a bank's may be this far apart.
constexpr Duration kEdgeOfAnOutage = 15s;

/// Joins the moment to the spells that are within `gap` of it, and forgets those that are a day old.
void add_moment(std::map<WallTime, WallTime>& spells, WallTime time, Duration gap) {
  std::pair joined(time, time);
  std::erase_if(spells, [&](const auto& spell) {
    if (spell.first - time > gap || time - spell.second > gap) return time - spell.second >= IncidentLog::kRecent;
    joined = {std::min(joined.first, spell.first), std::max(joined.second, spell.second)};
    return true;
  });
  spells.insert(joined);
}

Path path_of(const Path& folder, node::Day day) { return folder / (node::to_text(day) + ".incidents"); }

/// A line for each, in hexadecimal, so that one that a crash tore spoils no other.
Status append(const Path& path, ByteView accusation) {
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  std::ofstream file(path, std::ios::app);
  if (!(file << '\n' << to_hex(accusation) << std::flush)) return fail("cannot write {}", path.string());
  return {};
}

Result<std::vector<Bytes>> read_day(const Path& path) {
  std::vector<Bytes> accusations;
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) return accusations;
  RM_ASSIGN(const Bytes text, read_file(path, kMaxDayBytes));
  for (std::string_view rest = as_text(text); !rest.empty();) {
    const std::string_view line = rest.substr(0, rest.find('\n'));
    rest.remove_prefix(std::min(rest.size(), line.size() + 1));
    const Bytes bytes = from_hex(line).value_or(Bytes());
    if (node::open_report(node::ReportKind::kAccusation, bytes)) accusations.push_back(bytes);
  }
  return accusations;
}

/// Gives those that it has added. No bank gets more room in the day than it has by posting them itself.
Result<std::vector<node::Incident>> add_missing(const Path& path, ByteView offered, const network::Map& map) {
  RM_ASSIGN(const std::vector<Bytes> kept, read_day(path));
  std::set<Bytes> known(kept.begin(), kept.end());
  std::map<NodeId, size_t> bytes_of;
  for (const Bytes& bytes : kept) {
    RM_ASSIGN(const node::Report report, node::open_report(node::ReportKind::kAccusation, bytes));
    bytes_of[report.bank] += bytes.size();
  }
  std::vector<node::Incident> added;
  for (Reader in(offered); in.remaining() > 0;) {
    const auto [bytes, is_new] = known.insert(to_bytes(in.blob(in.remaining())));
    if (!is_new) continue;
    Result<node::Incident> incident = node::open_incident(*bytes, map);
    if (!incident || (bytes_of[incident->bank] += bytes->size()) > IncidentLog::kMostBytes) continue;
    RM_TRY(append(path, *bytes));
    added.push_back(std::move(*incident));
  }
  return added;
}

}  // namespace

void IncidentLog::Seen::note(const crypto::Digest& digest) {
  if (digests.size() == node::kMostAccusationsOfRelay) digests.erase(digests.begin());
  digests.push_back(digest);
}

IncidentLog::IncidentLog(Runtime& runtime, const node::MapSettings& settings, const network::Map& map)
    : runtime_(runtime),
      settings_(settings),
      folder_(settings.data_dir / "incidents"),
      day_(node::day_of(runtime.wall_time())) {
  for (const node::Day day : {day_ - std::chrono::days(1), day_}) {
    for (const Bytes& bytes : read_day(path_of(folder_, day)).value_or(std::vector<Bytes>())) {
      const Result<node::Incident> incident = node::open_incident(bytes, map);
      if (!incident) continue;
      const WallTime time = std::min(incident->accusation.time, runtime.wall_time());
      last_[{incident->bank, incident->accusation.suspect.relay}].note(crypto::sha256(bytes));
      if (day == day_) bytes_today_[incident->bank] += bytes.size();
      remember(*incident, time, map);
    }
  }
}

void IncidentLog::take(NodeId bank, const std::vector<Bytes>& accusations, const network::Map& map,
                       const StatusBoard& board) {
  const WallTime now = runtime_.wall_time();
  if (std::exchange(day_, node::day_of(now)) != node::day_of(now)) bytes_today_.clear();
  std::set<crypto::Digest> known;
  for (auto seen = last_.lower_bound({bank, NodeId{}}); seen != last_.end() && seen->first.first == bank; ++seen) {
    known.insert(seen->second.digests.begin(), seen->second.digests.end());
  }
  for (const Bytes& bytes : accusations) {
    const crypto::Digest digest = crypto::sha256(bytes);
    if (known.contains(digest) || bytes_today_[bank] + bytes.size() > kMostBytes) continue;
    // Even one that is refused takes room, which bounds the signatures that a bank can have checked.
    bytes_today_[bank] += bytes.size();
    const Result<node::Incident> incident = node::open_incident(bytes, map);
    if (!incident || incident->bank != bank) return;
    const protocol::Suspect& suspect = incident->accusation.suspect;
    Seen& seen = last_[{bank, suspect.relay}];
    seen.note(digest);
    const bool is_repeat = std::ranges::all_of(suspect.evidence, [&](const protocol::LinkEvidence& link) {
      return abs(now - seen.faults[link.fault]) < kLeastGap;
    });
    if (is_repeat || board.excuses(suspect.relay, suspect.evidence, runtime_.now())) continue;
    remember(*incident, now, map);
    io::log_warning("relay_accused", {{"relay", map.network.node(suspect.relay).name},
                                      {"carrier", map.network.node(suspect.relay).carrier},
                                      {"bank", map.network.node(bank).name},
                                      {"links", suspect.evidence.size()}});
    runtime_.offload(
        Work::kDisk,
        [path = path_of(folder_, day_), bytes, writing = writing_] {
          const std::lock_guard lock(*writing);
          if (const Status written = append(path, bytes); !written)
            io::log_error("write_failed", {{"reason", written.error().message}});
        },
        [] {});
  }
}

void IncidentLog::merge(node::Day day, Buffer accusations, network::MapPtr map) {
  if (accusations.empty()) return;
  const auto added = std::make_shared<Result<std::vector<node::Incident>>>();
  runtime_.offload(
      Work::kDisk,
      [added, path = path_of(folder_, day), accusations = std::move(accusations), map, writing = writing_] {
        const std::lock_guard lock(*writing);
        *added = add_missing(path, accusations.view(), *map);
      },
      lifetime_.guard([this, added, map] {
        if (!*added) return io::log_error("write_failed", {{"reason", added->error().message}});
        const WallTime now = runtime_.wall_time();
        for (const node::Incident& incident : **added) {
          if (now - incident.accusation.time < kRecent)
            remember(incident, std::min(incident.accusation.time, now), *map);
        }
      }));
}

std::string IncidentLog::carrier_of(const node::Accusation& accusation, const network::Map& map) {
  const uint64_t version = accusation.map_version;
  if (version != map.version && version != earlier_.version) {
    earlier_ = read_file(node::archived_map_path(settings_, version), network::kMaxSignedMapBytes)
                   .and_then(network::inspect_map)
                   .value_or(network::Map());
    earlier_.version = version;
  }
  const network::Network& then = (version == map.version ? map : earlier_).network;
  return then.has(accusation.suspect.relay) ? then.node(accusation.suspect.relay).carrier : "";
}

void IncidentLog::remember(const node::Incident& incident, WallTime time, const network::Map& map) {
  const NodeId relay = incident.accusation.suspect.relay;
  History& history = histories_[relay];
  const std::string carrier = carrier_of(incident.accusation, map);
  const bool has_changed_hands = !carrier.empty() && !history.carrier.empty() && history.carrier != carrier;
  std::erase_if(history.spells, [&](const auto& spell) { return time - spell.second >= kRecent; });
  if (history.spells.empty() || has_changed_hands) history = {};
  if (!carrier.empty()) history.carrier = carrier;
  add_moment(history.spells, time, kSpellGap);
  std::set<WallTime>& unexcused = history.unexcused;
  unexcused.insert(time);
  std::erase_if(unexcused, [&](WallTime moment) { return was_down(relay, moment); });
  // No later outage begins before the relay was last seen up.
  const WallTime seen_up = seen_up_.contains(relay) ? seen_up_.at(relay) : runtime_.wall_time();
  if (const auto open = unexcused.lower_bound(seen_up - kEdgeOfAnOutage); open != unexcused.begin())
    unexcused.erase(unexcused.begin(), std::prev(open));
  history.banks.insert(incident.bank);
  for (const protocol::LinkEvidence& link : incident.accusation.suspect.evidence) {
    history.faults.insert(link.fault);
    last_[{incident.bank, relay}].faults[link.fault] = time;
  }
}

std::map<NodeId, IncidentLog::History> IncidentLog::recent(const network::Network& network) const {
  std::map<NodeId, History> recent = histories_;
  std::erase_if(recent, [&](const auto& entry) {
    return runtime_.wall_time() - entry.second.last() >= kRecent ||
           !network.has(std::max(entry.first, *entry.second.banks.rbegin()));
  });
  return recent;
}

void IncidentLog::note_outages(const MeshHealth& health) {
  const WallTime now = runtime_.wall_time();
  for (size_t place = 0; place < health.states.size(); ++place) {
    const auto id = static_cast<NodeId>(place);
    const NodeState state = health.states[place];
    WallTime& seen_up = seen_up_.try_emplace(id, now).first->second;
    if (state == NodeState::kDown) {
      std::erase_if(outages_[id], [&](const auto& outage) { return now - outage.second >= kRecent; });
      outages_[id][seen_up] = now;
    } else if (state != NodeState::kUnknown) {
      seen_up = now;
    }
  }
}

bool IncidentLog::was_down(NodeId node, WallTime time) const {
  const auto outages = outages_.find(node);
  return outages != outages_.end() && std::ranges::any_of(outages->second, [&](const auto& outage) {
           return time >= outage.first - kEdgeOfAnOutage && time <= outage.second + kEdgeOfAnOutage;
         });
}

std::map<NodeId, IncidentLog::History> IncidentLog::unexplained(const network::Network& network) const {
  std::map<NodeId, History> accused = recent(network);
  std::erase_if(accused, [&](const auto& entry) {
    return !entry.second.faults.contains(protocol::LinkFault::kCorrupt) &&
           std::ranges::all_of(entry.second.unexcused, [&](WallTime time) {
             return runtime_.wall_time() - time >= kRecent || was_down(entry.first, time);
           });
  });
  return accused;
}

std::function<Result<Bytes>()> IncidentLog::day_reader(node::Day day) const {
  return [path = path_of(folder_, day)]() -> Result<Bytes> {
    RM_ASSIGN(const std::vector<Bytes> accusations, read_day(path));
    Writer out;
    for (const Bytes& accusation : accusations) out.blob(accusation);
    return out.take();
  };
}

}  // namespace relaymesh::coordinator
