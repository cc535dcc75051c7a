#include "ledger/keeping/gateway_ledger.h"

#include "base/files.h"
#include "io/log.h"

namespace relaymesh::node {
namespace {

using Path = std::filesystem::path;

/// An idle gateway's probes are a trickle, and not worth a sync each second.
constexpr uint64_t kTrickleBytes = 64 * 1024;
constexpr Duration kSaveTrickleWithin = 30s;
/// `bill` takes up to five minutes between two pages for a restart, so shorter runs need none while they are idle.
constexpr Duration kRunNeedsAPageAfter = 3min;

BilledLink billed_link(const network::Network& network, const protocol::LinkUsage& usage) {
  const std::optional<LinkId> id = network.link_between(usage.from, usage.to);
  const network::Link link = id ? network.link(*id) : network::Link{usage.from, usage.to};
  return {link.from, link.to, link.price_per_gb, carrier_of(network, link), usage.peer};
}

std::string file_name(const LedgerPage& page) {
  return fmt::format("{}-{:016x}.{}.page", to_text(page.day), page.id, page.place.sequence);
}

void note_run(LastHeard& heard, NodeId peer, WallTime started) {
  const WallTime last = std::exchange(heard.runs[peer], started);
  if (last == started || last == WallTime()) return;
  auto& earlier = heard.earlier_runs;
  earlier.emplace(peer, last);
  const auto first = earlier.lower_bound({peer, WallTime::min()});
  if (std::cmp_greater(std::distance(first, earlier.upper_bound({peer, WallTime::max()})), kMostEarlierBootsOfMember))
    earlier.erase(first);
}

void note_boot(LedgerPage& page, uint32_t member, uint64_t boot) {
  uint64_t& last = page.place.boots.try_emplace(member, boot).first->second;
  if (last == boot) return;
  std::vector<HeardBoot>& earlier = page.last_heard.earlier_boots;
  if (std::ranges::count(earlier, member, &HeardBoot::member) == kMostEarlierBootsOfMember)
    earlier.erase(std::ranges::find(earlier, member, &HeardBoot::member));
  earlier.push_back({member, std::exchange(last, boot), page.last_heard.members[member]});
}

void note_names(LedgerPage& page, const network::Network& network, std::initializer_list<NodeId> places) {
  for (const NodeId place : places) {
    if (network.has(place) && !page.names.contains(place))
      page.names[place] = fingerprint_of_name(network.node(place).name);
  }
}

/// Returns whether the page had not heard of one of those runs.
bool note_heard(LedgerPage& page, const network::Network& network, const GatewayLedger::HeardPeers& peers,
                const Boots& members, WallTime from, WallTime now) {
  const auto starts_heard = [&, &heard = page.last_heard] {
    return heard.runs.size() + heard.earlier_runs.size() + page.place.boots.size() + heard.earlier_boots.size();
  };
  const size_t starts_before = starts_heard();
  // What is heard after a pause may have been said at its start.
  for (const auto& [peer, heard] : peers) {
    note_names(page, network, {peer});
    page.last_heard.peers[peer] = from;
    if (heard.started != WallTime()) note_run(page.last_heard, peer, heard.started);
    if (is_near_midnight(from)) continue;
    page.last_heard.in_the_day[peer] = from;
    if (heard.has_sent) page.last_heard.senders[peer] = from;
  }
  for (const auto& [member, boot] : members) {
    note_boot(page, member, boot);
    page.place.members.try_emplace(member, now);
    page.last_heard.members[member] = from;
  }
  return starts_heard() > starts_before;
}

}  // namespace

GatewayLedger::GatewayLedger(Runtime& runtime, const Membership& membership, uint32_t member, WallTime started)
    : runtime_(runtime),
      membership_(membership),
      member_(member),
      started_(started),
      folder_(membership.settings().data_dir / kLedgerFolder),
      now_(calendar_.read(runtime.now(), runtime.wall_time(), std::nullopt)),
      now_read_at_(runtime.now()),
      writer_(runtime),
      save_timer_(runtime, [this] { save(); }) {
  for (const auto& coordinator : membership.coordinators()) {
    posters_.emplace_back(runtime, membership, *coordinator, folder_,
                          std::bind_front(&GatewayLedger::on_answer, this, std::cref(*coordinator)));
  }
  continue_series();
}

GatewayLedger::~GatewayLedger() { close_page(); }

void GatewayLedger::continue_series() {
  last_place_ = {.series = runtime_.random().next()};
  auto paths = list_files(folder_, ".page").value_or(std::vector<Path>());
  std::erase_if(paths, [](const Path& path) { return sequence_in(path) == 0; });
  std::error_code error;
  std::ranges::sort(paths, std::greater(),
                    [&](const Path& path) { return std::pair(sequence_in(path), last_write_time(path, error)); });
  for (const Path& path : paths) {
    Result<LedgerPage> page = read_page_body(path).and_then(decode_ledger_page);
    if (!page) {
      io::log_error("ledger_page_unusable", {{"file", path.string()}, {"reason", page.error().message}});
      continue;
    }
    // Damaged pages keep their numbers, so `bill` names any that no coordinator has.
    last_place_ = page->place;
    last_map_version_ = page->map_version;
    last_path_ = paths.front();
    last_place_.sequence = sequence_in(last_path_);
    last_day_ = parse_day(last_path_.filename().string().substr(0, to_text(Day()).size())).value_or(page->day);
    if (page->place.end != PageEnd::kOpen) return;
    page->place.end = PageEnd::kInterrupted;
    return store(path, *page);
  }
  // Their numbers would stand above those of the new series.
  for (const Path& path : paths) std::filesystem::rename(path, path.string() + ".damaged", error);
}

WallTime GatewayLedger::advance_calendar() {
  std::optional<WallTime> witness;
  for (const auto& coordinator : membership_.coordinators()) witness = witness ? witness : coordinator->time();
  const Instant read_at = runtime_.now();
  const WallTime now = calendar_.read(read_at, runtime_.wall_time(), witness);
  const Duration step = now - now_ - (read_at - std::exchange(now_read_at_, read_at));
  // A page covers all the time between its two ends, so none may span a step.
  const bool has_stepped = abs(step) >= SteadyCalendar::kLeastStep;
  const bool is_new_day = day_of(now) != day_of(now_);
  if (!has_stepped && day_of(now) == day_of(now_) + std::chrono::days(1)) now_ = day_of(now);
  if (has_stepped || is_new_day) close_page();
  const WallTime before = std::exchange(now_, now);
  return has_stepped ? now : std::clamp<WallTime>(before, day_of(now), now);
}

void GatewayLedger::set_listed_members(std::set<uint32_t> listed) {
  if (listed.empty() || listed == listed_) return;
  close_page();
  listed_ = std::move(listed);
}

void GatewayLedger::record(const network::Map& map, const std::vector<protocol::LinkUsage>& usage,
                           const std::map<ChannelId, Payload>& payload, const HeardPeers& peers, const Boots& members) {
  if (page_ && (page_->map_version != map.version || page_->map_root != map.root)) close_page();
  const WallTime from = advance_calendar();
  LedgerPage& page = page_ ? *page_ : page_.emplace(next_page(map, from));
  note_names(page, map.network, {membership_.credentials().self});
  const bool has_heard_a_start = note_heard(page, map.network, peers, members, from, now_);

  // Each insertion moves the lines behind it, so the new ones go in together.
  std::map<BilledLink, ByteCounts> new_lines;
  for (const protocol::LinkUsage& used : usage) {
    BilledLink link = billed_link(map.network, used);
    const auto line = page.lines.find(link);
    ByteCounts& counts = line != page.lines.end() ? line->second : new_lines[std::move(link)];
    counts.bytes += used.bytes;
    counts.rejected_bytes += used.rejected_bytes;
    counts.ip_bytes += used.ip_bytes;
    unsaved_bytes_ += used.bytes;
  }
  for (const auto& [link, counts] : new_lines)
    note_names(page, map.network, {link.from, link.to, link.peer.value_or(link.to)});
  page.lines.insert(boost::container::ordered_unique_range, new_lines.begin(), new_lines.end());
  for (const auto& [to, added] : payload) {
    note_names(page, map.network, {to.peer});
    page.payload_bytes[to.peer] += added.bytes;
    if (added.saved_bytes > 0) page.saved_bytes[to.peer] += added.saved_bytes;
    unsaved_bytes_ += added.bytes;
    if (added.inherited.to > 0) page.inherited.emplace_back(to.peer, added.inherited);
    if (added.own.to > 0) page.tallies[added.own.epoch] = added.own.to;
  }
  const bool is_overdue = last_day_ != page.day || now_ - kRunNeedsAPageAfter > last_place_.counted_until;
  // `bill` looks for a page of each run that a peer or another member heard at work, so both save at once.
  const auto is_at_work = [](const auto& peer) { return peer.second.has_sent || peer.second.started != WallTime(); };
  const bool may_be_heard = member_ != 0 || !payload.empty() || std::ranges::any_of(peers, is_at_work);
  const bool is_unsaved = page.place.sequence != last_place_.sequence;
  // Until a page shows a new map, `bill` takes the old one to be in use.
  const bool is_new_map = std::exchange(last_map_version_, map.version) < map.version;
  if (unsaved_bytes_ >= kTrickleBytes || is_overdue || is_new_map || (is_unsaved && may_be_heard) || has_heard_a_start)
    return save();
  // Even with nothing new, so that `bill` can tell an idle gateway from one that is cut off.
  save_timer_.set_within(kSaveTrickleWithin);
}

void GatewayLedger::note_lost_disk(WallTime ran_at) {
  if (ran_at <= lost_disk_ran_at_) return;
  lost_disk_ran_at_ = ran_at;
  save();
}

LedgerPage GatewayLedger::next_page(const network::Map& map, WallTime from) {
  return {.day = day_of(now_),
          .id = runtime_.random().next(),
          .place = {.series = last_place_.series,
                    .sequence = last_place_.sequence + 1,
                    .previous_day = last_day_.value_or(day_of(now_)),
                    .member = member_,
                    .previous_until = last_place_.counted_until,
                    .counted_from = from,
                    .run_started = started_,
                    .listed = member_ != 0 ? std::optional(listed_) : std::nullopt},
          .map_version = map.version,
          .map_root = map.root};
}

void GatewayLedger::close_page() {
  if (!page_) return;
  page_->place.end = PageEnd::kClosed;
  // An empty page that was never saved takes no number, so restarts alone do not fill the day.
  const bool is_empty = page_->lines.empty() && page_->payload_bytes.empty();
  if (!is_empty || page_->place.sequence == last_place_.sequence) save();
  page_.reset();
}

void GatewayLedger::save() {
  save_timer_.cancel();
  if (!page_) return;
  unsaved_bytes_ = 0;
  page_->place.counted_until = now_;
  page_->place.lost_disk_ran_at = lost_disk_ran_at_;
  last_place_ = page_->place;
  last_day_ = page_->day;
  last_path_ = folder_ / file_name(*page_);
  store(last_path_, *page_);
}

void GatewayLedger::store(const Path& path, const LedgerPage& page) {
  const Buffer body = Buffer::copy_of(encode(page));
  writer_.write(path, sign_page(*membership_.map(), membership_.credentials(), body.view()));
  for (LedgerPoster& poster : posters_) poster.add(path, body);
}

void GatewayLedger::post(size_t coordinator, const crypto::Digest& run) {
  std::next(posters_.begin(), static_cast<std::ptrdiff_t>(coordinator))->post(run);
}

size_t GatewayLedger::unposted_pages() const {
  const auto best = std::ranges::min_element(posters_, {}, &LedgerPoster::unposted_pages);
  return best == posters_.end() ? 0 : best->unposted_pages();
}

void GatewayLedger::on_answer(const CoordinatorClient& coordinator, const Path& path, const Buffer& body, bool stored) {
  const Day today = day_of(now_);
  if (stored && (path == last_path_ || path.filename().string() >= to_text(today - kKeptFor))) return;
  Result<LedgerPage> page = decode_ledger_page(body.view());
  if (!page) return;
  // The refusal may have another cause, and the wrong clock may be the present one.
  const std::optional<WallTime> its_time = coordinator.time();
  const bool is_misdated = its_time && !is_plausible(page->day, day_of(*its_time)) && !is_plausible(page->day, today) &&
                           is_plausible(today, day_of(*its_time));
  if (stored && page->day < today - kKeptFor) {
    std::error_code error;
    std::filesystem::remove(path, error);
  } else if (!stored && is_misdated) {
    // It keeps its id and `counted_from`, by which `bill` finds a copy that was stored under the old day.
    io::log_warning("ledger_page_redated", {{"from", to_text(page->day)}, {"to", to_text(today)}});
    page->day = page->place.previous_day = today;
    page->place.counted_until = now_;
    store(path, *page);
  }
}

}  // namespace relaymesh::node
