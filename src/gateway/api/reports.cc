#include "gateway/api/reports.h"

#include <boost/json/parse.hpp>
#include <boost/json/value_to.hpp>

#include "gateway/api/views.h"

namespace relaymesh::gateway {
namespace {

namespace json = boost::json;
using Names = std::vector<std::string>;

/// Like all that reads here, it throws at a view of another shape.
template <typename T>
T field(const json::value& view, std::string_view name) {
  return json::value_to<T>(view.at(name));
}

template <typename T>
T field_if_any(const json::value& view, std::string_view name) {
  return view.as_object().contains(name) ? field<T>(view, name) : T();
}

template <typename Read>
auto read_list(const json::value& view, std::string_view name, Read read) {
  std::vector<std::invoke_result_t<Read, const json::value&>> items;
  for (const json::value& item : view.at(name).as_array()) items.push_back(read(item));
  return items;
}

template <typename View = std::identity>
json::array list_view(const auto& items, View view = {}) {
  json::array list;
  for (const auto& item : items) list.emplace_back(std::invoke(view, item));
  return list;
}

template <typename Item, typename Key = std::identity>
void add_missing(std::vector<Item>& own, std::vector<Item> others, Key key = {}) {
  std::set<std::remove_cvref_t<std::invoke_result_t<Key, const Item&>>> keys;
  for (const Item& item : own) keys.insert(std::invoke(key, item));
  for (Item& item : others) {
    if (keys.insert(std::invoke(key, item)).second) own.push_back(std::move(item));
  }
}

SessionsReport::Row row(json::value view, std::initializer_list<std::string_view> key) {
  Names names;
  for (const std::string_view part : key) names.push_back(field_if_any<std::string>(view, part));
  return {std::move(names), std::move(view)};
}

}  // namespace

InboxReport::Batch InboxReport::batch(const std::string& from, const custody::BatchInfo& info,
                                      const std::string& channel) {
  json::object view = in_channel(channel, batch_view(info));
  view["from"] = from;
  return {from, channel, info.seq, std::move(view)};
}

InboxReport InboxReport::read(const json::value& view) {
  const auto keyed = [](const json::value& item) {
    return Batch{field<std::string>(item, "from"), field_if_any<std::string>(item, "channel"),
                 field<uint64_t>(item, "seq"), item};
  };
  return {read_list(view, "batches", keyed), field<Names>(view, "peers"), field_if_any<Names>(view, "unconfirmed")};
}

json::object InboxReport::view() const {
  json::object view{{"batches", list_view(batches, &Batch::view)}, {"peers", list_view(peers)}};
  if (!unconfirmed.empty()) view["unconfirmed"] = list_view(unconfirmed);
  return view;
}

void InboxReport::add(InboxReport other) {
  add_missing(batches, std::move(other.batches), &Batch::key);
  add_missing(peers, std::move(other.peers));
  add_missing(unconfirmed, std::move(other.unconfirmed));
}

PeersReport PeersReport::read(const json::value& view) {
  const auto peer = [](const json::value& item) {
    return Peer{field<std::string>(item, "name"),
                field<bool>(item, "outbound"),
                field<bool>(item, "inbound"),
                field_if_any<Names>(item, "keys"),
                field_if_any<bool>(item, "another_firm"),
                field_if_any<Names>(item, "outbound_channels"),
                field_if_any<Names>(item, "inbound_channels")};
  };
  return {field<std::string>(view, "gateway"), read_list(view, "peers", peer), field_if_any<bool>(view, "complete"),
          field_if_any<uint64_t>(view, "map_version")};
}

json::object PeersReport::view() const {
  const auto peer = [](const Peer& item) {
    json::object view{
        {"name", item.name}, {"outbound", item.outbound}, {"inbound", item.inbound}, {"keys", list_view(item.keys)}};
    if (item.another_firm) view["another_firm"] = true;
    if (!item.outbound_channels.empty()) view["outbound_channels"] = list_view(item.outbound_channels);
    if (!item.inbound_channels.empty()) view["inbound_channels"] = list_view(item.inbound_channels);
    return view;
  };
  json::object view{{"gateway", gateway}, {"peers", list_view(peers, peer)}, {"complete", complete}};
  if (map_version > 0) view["map_version"] = map_version;
  return view;
}

void PeersReport::add(PeersReport other) {
  const bool are_dated = map_version > 0 && other.map_version > 0;
  if (are_dated && map_version != other.map_version) {
    for (Peer& outdated : map_version < other.map_version ? peers : other.peers) {
      outdated.outbound = false;
      outdated.outbound_channels.clear();
    }
  }
  map_version = are_dated ? std::max(map_version, other.map_version) : 0;
  std::map<std::string, const Peer*> theirs;
  for (const Peer& peer : other.peers) theirs[peer.key()] = &peer;
  for (Peer& peer : peers) {
    const auto same = theirs.find(peer.key());
    if (same == theirs.end()) continue;
    peer.outbound |= same->second->outbound;
    // Every member lists the map's peers, but only the owner's store knows these.
    peer.inbound |= same->second->inbound;
    peer.another_firm |= same->second->another_firm;
    add_missing(peer.outbound_channels, same->second->outbound_channels);
    add_missing(peer.inbound_channels, same->second->inbound_channels);
  }
  add_missing(peers, std::move(other.peers), &Peer::key);
  std::erase_if(peers, [](const Peer& peer) { return !peer.outbound && !peer.inbound; });
  complete |= other.complete;
}

SessionsReport::Row SessionsReport::session(json::value view) { return row(std::move(view), {"to"}); }
SessionsReport::Row SessionsReport::inbound_session(json::value view) { return row(std::move(view), {"from"}); }
SessionsReport::Row SessionsReport::failing_link(json::value view) { return row(std::move(view), {"from", "to"}); }
SessionsReport::Row SessionsReport::suspect(json::value view) { return row(std::move(view), {"relay"}); }

SessionsReport SessionsReport::read(const json::value& view) {
  return {field<std::string>(view, "gateway"),
          field<uint64_t>(view, "map_version"),
          field<std::optional<std::string>>(view, "disk_failure"),
          field<bool>(view, "durable"),
          field<Names>(view, "problems"),
          view.at("hot_folders"),
          read_list(view, "sessions", session),
          read_list(view, "inbound", inbound_session),
          read_list(view, "failing_links", failing_link),
          read_list(view, "suspects", suspect)};
}

json::object SessionsReport::view() const {
  return {{"gateway", gateway},
          {"map_version", map_version},
          {"disk_failure", disk_failure ? json::value(*disk_failure) : json::value()},
          {"durable", durable},
          {"problems", list_view(problems)},
          {"hot_folders", hot_folders},
          {"sessions", list_view(sessions, &Row::view)},
          {"inbound", list_view(inbound, &Row::view)},
          {"failing_links", list_view(failing_links, &Row::view)},
          {"suspects", list_view(suspects, &Row::view)}};
}

void SessionsReport::add(SessionsReport other) {
  if (!disk_failure) disk_failure = std::move(other.disk_failure);
  durable &= other.durable;
  if (hot_folders.is_null()) hot_folders = std::move(other.hot_folders);
  add_missing(problems, std::move(other.problems));
  for (const auto list : {&SessionsReport::sessions, &SessionsReport::inbound, &SessionsReport::failing_links,
                          &SessionsReport::suspects}) {
    add_missing(this->*list, std::move(other.*list), &Row::key);
  }
  std::ranges::sort(sessions, {}, &Row::names);
  std::ranges::sort(inbound, {}, &Row::names);
}

ArchiveReport ArchiveReport::read(const json::value& view) {
  return {field<std::string>(view, "bank"), field<std::string>(view, "map")};
}

std::optional<Report> read_report(std::string_view collection, std::string_view text) try {
  const json::value view = json::parse(text);
  if (collection == "inbox") return InboxReport::read(view);
  if (collection == "peers") return PeersReport::read(view);
  if (collection == "sessions") return SessionsReport::read(view);
  if (collection == "archive") return ArchiveReport::read(view);
  return std::nullopt;
} catch (const std::exception&) {
  return std::nullopt;
}

}  // namespace relaymesh::gateway
