#include "coordinator/history_log.h"

#include <boost/json.hpp>
#include <fstream>

#include "base/files.h"
#include "coordinator/history_reading.h"
#include "io/log.h"

namespace relaymesh::coordinator {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

constexpr std::string_view kHistoryExtension = ".history";
/// Until the gateways have reported, a new coordinator has seen nothing.
constexpr Duration kFirstReportsTake = 3s;
constexpr Duration kWaitingAfter = 3s;

/// The break comes first, so that a line that a crash tore spoils no other.
void add_line(std::string& lines, const json::array& line) { lines += '\n' + json::serialize(line); }

size_t size_or_zero(const fs::path& path) {
  std::error_code error;
  const size_t bytes = fs::file_size(path, error);
  return error ? 0 : bytes;
}

/// Deletes the oldest days, until a whole one more fits.
Status make_room_for_a_day(const fs::path& folder) {
  std::error_code error;
  fs::create_directories(folder, error);
  RM_ASSIGN(const std::vector<fs::path> days, list_files(folder, kHistoryExtension));
  size_t bytes = HistoryLog::kMostDayBytes;
  for (auto day = days.rbegin(); day != days.rend(); ++day) {
    if ((bytes += size_or_zero(*day)) > HistoryLog::kMostBytes) fs::remove(*day, error);
  }
  return {};
}

Status append_lines(const fs::path& path, const std::string& lines) {
  const size_t bytes = size_or_zero(path);
  if (bytes == 0) RM_TRY(make_room_for_a_day(path.parent_path()));
  if (bytes + lines.size() > HistoryLog::kMostDayBytes) return fail("{} is full", path.string());
  if (!(std::ofstream(path, std::ios::app) << lines << std::flush)) return fail("cannot write {}", path.string());
  return {};
}

/// Nothing while it is not known which.
std::optional<std::string_view> state_to_keep(const Overview& overview, NodeId id) {
  const NodeState state = overview.health.state(id);
  if (state == NodeState::kDown) return "down";
  if (state >= NodeState::kStarting) return "up";
  if (!overview.map.network.is_relay(id)) return overview.board.current(id, overview.now) != nullptr ? "up" : "silent";
  if (state == NodeState::kUnknown) return std::nullopt;
  return overview.health.suspects.contains(id) ? "suspect" : "up";
}

bool keeps_batches_waiting(const Overview& overview, const SessionView& view) {
  // A shard is unserved for a moment at each handover, and its requests are held for the next owner.
  const WatchedNode* sender = overview.board.current(view.from, overview.now);
  if (view.condition == SessionCondition::kUnknown && sender != nullptr && sender->unserved_since)
    return view.blocked && sender->heard - *sender->unserved_since >= kWaitingAfter;
  return view.blocked || (view.is_current && view.watched->stalled_for() >= kWaitingAfter);
}

}  // namespace

void HistoryLog::note(const Overview& overview) {
  const Instant now = overview.now;
  if (now - std::exchange(last_look_, now) > std::chrono::seconds(kLongestQuiet)) woke_ = now;
  // After a pause of its own, the reports that it lacks may be waiting to be read.
  const bool lacks_reports = !overview.silent_banks.empty() || overview.unreported_sessions() > 0;
  if (lacks_reports && now < woke_ + kFirstReportsTake) return;
  if (is_writing_ || now - overview.board.started() < kFirstReportsTake) return;
  const int64_t time = runtime_.wall_time().time_since_epoch() / 1s;
  const node::Day day = node::day_of(runtime_.wall_time());
  Costs spent;
  for (const SessionView& view : overview.sessions) {
    if (view.watched != nullptr) spent += view.watched->spent();
  }
  const Costs before = std::exchange(spent_, spent);
  std::string lines;
  // The clock was set back, and the lines from here on must stand without those that are dated later.
  if (time < std::exchange(last_time_, time)) written_.reset();
  const bool begins = !written_ || written_->day != day || written_->map_root != overview.map.root;
  if (begins) {
    add_line(lines, {time, written_ ? "map" : "start", overview.map.version});
    written_ = {day, overview.map.root};
  }
  note_nodes(overview, time, lines);
  note_parts(overview, time, lines);
  note_sessions(overview, time, lines);
  const auto microdollars = [](double dollars) { return std::llround(std::max(dollars, 0.0) * 1e6); };
  add_line(lines,
           {time, "cost", microdollars(spent.billed - before.billed), microdollars(spent.optimum - before.optimum)});

  is_writing_ = true;
  const auto result = std::make_shared<Status>();
  runtime_.offload(
      Work::kDisk,
      [result, path = folder_ / (node::to_text(day) + std::string(kHistoryExtension)), lines = std::move(lines)] {
        *result = append_lines(path, lines);
      },
      lifetime_.guard([this, result] {
        is_writing_ = false;
        if (!*result) written_.reset();
        if (!std::exchange(has_failed_, !*result) && has_failed_)
          io::log_warning("history_not_kept", {{"reason", result->error().message}});
      }));
}

void HistoryLog::note_nodes(const Overview& overview, int64_t time, std::string& lines) {
  const network::Network& network = overview.map.network;
  const auto relays_with = [&](std::string network::Node::*field, NodeId like) {
    size_t relays = 0;
    for (size_t place = 0; place < network.nodes().size(); ++place) {
      const auto id = static_cast<NodeId>(place);
      if (network.is_relay(id) && !overview.map.enrolment(id).keys.empty() &&
          network.node(id).*field == network.node(like).*field)
        ++relays;
    }
    return relays;
  };
  for (size_t place = 0; place < network.nodes().size(); ++place) {
    const auto id = static_cast<NodeId>(place);
    const std::optional<std::string_view> state = state_to_keep(overview, id);
    std::string_view& written = written_->nodes.try_emplace(id, "up").first->second;
    if (!state || std::exchange(written, *state) == *state) continue;
    const network::Node& node = network.node(id);
    if (network.is_relay(id)) {
      add_line(lines, {time, "relay", node.name, *state, node.carrier, relays_with(&network::Node::carrier, id),
                       node.region, relays_with(&network::Node::region, id)});
    } else {
      add_line(lines, {time, "bank", node.name, *state});
    }
  }
}

void HistoryLog::note_parts(const Overview& overview, int64_t time, std::string& lines) {
  const network::Network& network = overview.map.network;
  auto before = std::exchange(written_->parts, {});
  const auto note_part = [&](std::string_view kind, std::string_view state, const std::string& name,
                             std::initializer_list<NodeId> ends = {}) {
    if (!written_->parts.emplace(kind, name).second || before.erase({kind, name}) > 0) return;
    json::array line{time, kind, name, state};
    for (const NodeId id : ends) {
      const network::Node& end = network.node(id);
      line.emplace_back(end.name);
      line.emplace_back(network.is_relay(id) ? end.carrier : "");
      line.emplace_back(network.is_relay(id) ? end.region : "");
    }
    add_line(lines, line);
  };
  for (size_t place = 0; place < network.nodes().size(); ++place) {
    const auto id = static_cast<NodeId>(place);
    const WatchedNode* bank = overview.board.current(id, overview.now);
    if (bank == nullptr || network.is_relay(id)) continue;
    for (const uint32_t member : bank->status.group.listed_members) {
      if (bank->state_of(member, overview.now) == MemberState::kDown)
        note_part("member", "down", fmt::format("member {} of {}", member, network.node(id).name));
    }
  }
  // A dead node does not report its links, so one that both ends have lost has failed by itself.
  std::map<Ends, std::set<NodeId>> witnesses;
  for (const auto& [ends, link] : overview.health.failing_links) {
    if (link.faults.contains(protocol::LinkFault::kDown))
      witnesses[std::minmax(ends.first, ends.second)].insert(link.reporters.begin(), link.reporters.end());
  }
  std::set<Ends> lost_by_both;
  for (const auto& link : witnesses) {
    const auto attests = [&](NodeId end) {
      return link.second.contains(end) && overview.health.state(end) != NodeState::kDown;
    };
    const auto [one, other] = link.first;
    if (!attests(one) || !attests(other)) continue;
    lost_by_both.insert(link.first);
    note_part("link", "down", fmt::format("link between {} and {}", network.node(one).name, network.node(other).name),
              {one, other});
  }
  // One bank's traffic may be too little to make a suspect of a relay that drops or rewrites it.
  const auto runs = [&](NodeId id) {
    return overview.health.state(id) == NodeState::kUp && !overview.health.has_failed(id);
  };
  auto failed_before = std::exchange(failing_since_, {});
  for (const auto& [ends, link] : overview.health.failing_links) {
    // A relay does not report a member's link while it reaches another member of that bank.
    const auto is_lost_by_a_member = [&, &reporters = link.reporters](NodeId end) {
      const WatchedNode* bank = overview.board.current(end, overview.now);
      return reporters.contains(end) && bank != nullptr && !bank->status.group.listed_members.empty();
    };
    const bool is_a_members = (is_lost_by_a_member(ends.first) || is_lost_by_a_member(ends.second)) &&
                              !lost_by_both.contains(std::minmax(ends.first, ends.second));
    if ((link.faults == std::set{protocol::LinkFault::kDown} && !is_a_members) || !runs(ends.first) ||
        !runs(ends.second))
      continue;
    const Instant since = failing_since_[ends] = failed_before.try_emplace(ends, overview.now).first->second;
    if (overview.now - since >= std::chrono::seconds(kFailingIsKeptAfter))
      note_part("link", "failing",
                fmt::format("link from {} to {}", network.node(ends.first).name, network.node(ends.second).name),
                {ends.first, ends.second});
  }
  for (const auto& [kind, name] : before) add_line(lines, {time, kind, name, "up"});
}

void HistoryLog::note_sessions(const Overview& overview, int64_t time, std::string& lines) {
  using State = std::pair<SessionCondition, bool>;
  const network::Network& network = overview.map.network;
  const State well(SessionCondition::kProtected, false);
  std::map<Ends, State> before = std::exchange(written_->sessions, {});
  std::map<std::pair<NodeId, State>, json::array> changes;
  for (const SessionView& view : overview.sessions) {
    const State state(view.condition, keeps_batches_waiting(overview, view));
    const auto was = before.extract({view.from, view.to});
    if (state != well) written_->sessions[{view.from, view.to}] = state;
    if (state != (was ? was.mapped() : well)) changes[{view.from, state}].emplace_back(network.node(view.to).name);
  }
  for (const auto& [ends, state] : before) changes[{ends.first, well}].emplace_back(network.node(ends.second).name);
  for (auto& [change, receivers] : changes) {
    const auto& [condition, waits] = change.second;
    add_line(lines, {time, "sessions", network.node(change.first).name,
                     kConditionNames.at(static_cast<size_t>(condition)), waits, std::move(receivers)});
  }
}

std::function<Result<std::string>()> HistoryLog::reader(node::Day first, node::Day last) const {
  return [folder = folder_, first, last]() -> Result<std::string> {
    RM_ASSIGN(const std::vector<fs::path> paths, list_files(folder, kHistoryExtension));
    std::string lines;
    for (const fs::path& path : paths) {
      const std::optional<node::Day> day = node::parse_day(path.stem().string());
      if (!day || *day < first || *day > last) continue;
      RM_ASSIGN(const Bytes bytes, read_file(path, kMostDayBytes));
      lines += as_text(bytes);
    }
    return lines;
  };
}

}  // namespace relaymesh::coordinator
