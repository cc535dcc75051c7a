#include "gateway/api/folder_reports.h"

#include <boost/json/value_to.hpp>

#include "base/files.h"

namespace relaymesh::gateway {
namespace {

namespace json = boost::json;

constexpr size_t kMostItems = 20'000;
constexpr size_t kMostReporters = 8;
constexpr size_t kMostTextBytes = 4096;

/// It reaches a terminal, through `relaymesh status`.
std::string plain_text(const json::value& value) {
  std::string text(value.as_string());
  if (text.size() > kMostTextBytes) text = "(too long)";
  std::ranges::replace_if(
      text, [](unsigned char c) { return c < ' '; }, ' ');
  return text;
}

}  // namespace

Result<FolderReport> FolderReport::parse(const json::object& body, Instant now) {
  FolderReport report{.time = now};
  try {
    if (const json::value* reporter = body.if_contains("reporter")) report.reporter = plain_text(*reporter);
    if (const json::value* rest = body.if_contains("rest_ms"))
      report.rest = std::chrono::milliseconds(rest->to_number<uint32_t>());
    for (const json::value& given : body.at("peers").as_array()) {
      Peer& peer = report.peers[plain_text(given.at("peer"))];
      for (size_t i = 0; i < kCounts.size(); ++i) {
        const std::string_view count = kCounts[i].first;
        // The hot folders of 0.3.3 lack this one.
        if (count == "vanished_files" && !given.as_object().contains(count)) continue;
        peer.counts[i] = given.at(count).to_number<uint64_t>();
      }
      peer.oldest_unread = plain_text(given.at("oldest_unread"));
      if (const json::value* names = given.as_object().if_contains("repeated_names")) {
        std::set<std::string>& repeated = peer.repeated_names.emplace();
        for (const json::value& name : names->as_array()) repeated.insert(plain_text(name));
        for (const json::value& name : given.at("unsent_names").as_array()) peer.unsent_names.insert(plain_text(name));
      }
    }
    for (const json::value& problem : body.at("problems").as_array())
      report.problems.push_back({.text = plain_text(problem)});
    // A list of its own, since 0.4.0 sends and takes only texts as problems.
    if (const json::value* peers = body.if_contains("problem_peers")) {
      if (peers->as_array().size() != report.problems.size()) return fail("problem_peers must be as long as problems");
      for (size_t i = 0; i < report.problems.size(); ++i) report.problems[i].peer = plain_text(peers->at(i));
    }
  } catch (const std::exception&) {
    return fail("the body must be a report as docs/openapi.json describes it");
  }
  if (report.peers.size() + report.problems.size() > kMostItems)
    return fail("a report has at most {} items", kMostItems);
  return report;
}

FolderReport FolderReport::added_to(const std::optional<FolderReport>& before) const {
  FolderReport sum{.time = time};
  if (before) sum.parts = before->parts;
  const auto own = std::make_shared<FolderReport>(*this);
  for (const auto& part : sum.parts) {
    if (part->reporter == reporter) own->looked_at = std::min(part->time + rest, time);
  }
  if (before) sum.last_of_silent = before->last_of_silent;
  std::erase_if(sum.parts, [&](const auto& part) {
    const bool is_silent = part->reporter != reporter && time - part->time > kLife;
    if (is_silent) sum.last_of_silent = std::max(sum.last_of_silent, std::optional(part->time));
    return is_silent || part->reporter == reporter;
  });
  if (sum.parts.size() == kMostReporters) sum.parts.erase(sum.parts.begin());
  sum.parts.push_back(own);
  for (const auto& part : sum.parts) {
    for (const auto& [name, given] : part->peers) {
      Peer& peer = sum.peers[name];
      for (size_t i = 0; i < kCounts.size(); ++i) peer.counts[i] += given.counts[i];
      if (peer.oldest_unread.empty() || (!given.oldest_unread.empty() && given.oldest_unread < peer.oldest_unread))
        peer.oldest_unread = given.oldest_unread;
    }
    sum.problems.insert(sum.problems.end(), part->problems.begin(), part->problems.end());
  }
  return sum;
}

std::optional<Instant> FolderReport::knows_names_as_of(const std::string& peer) const {
  Instant earliest = time;
  for (const auto& part : parts) {
    const auto given = part->peers.find(peer);
    if (!part->looked_at || (given != part->peers.end() && !given->second.repeated_names)) return std::nullopt;
    earliest = std::min(earliest, *part->looked_at);
  }
  return earliest;
}

bool FolderReport::has_later_file(const std::string& peer, const std::string& id, const std::string& name) const {
  return std::ranges::any_of(parts, [&](const auto& part) {
    const auto given = part->peers.find(peer);
    if (given == part->peers.end() || !given->second.repeated_names) return false;
    const Peer& files = given->second;
    return files.repeated_names->contains(id) || files.unsent_names.contains(id) || files.unsent_names.contains(name);
  });
}

FolderReport FolderReport::about(NodeId bank, const network::Network& network) const {
  const auto is_its_own = [&](const std::string& label) {
    // Another bank's own name may look like a channel's label.
    const std::optional<NodeId> named = network.find_node(label);
    return named ? *named == bank : label.starts_with(network.node(bank).name + "@");
  };
  FolderReport part = *this;
  std::erase_if(part.peers, [&](const auto& peer) { return !is_its_own(peer.first); });
  std::erase_if(part.problems, [&](const Problem& problem) { return !is_its_own(problem.peer); });
  return part;
}

json::object FolderReport::view(Instant now) const {
  json::array views;
  for (const auto& [name, peer] : peers) {
    json::object view{{"peer", name}, {"oldest_unread", peer.oldest_unread}};
    for (size_t i = 0; i < kCounts.size(); ++i) view[kCounts[i].first] = peer.counts[i];
    views.push_back(std::move(view));
  }
  json::array texts;
  for (const Problem& problem : problems) texts.emplace_back(problem.text);
  return {{"age_ms", to_ms(now - time)}, {"peers", std::move(views)}, {"problems", std::move(texts)}};
}

FolderMark::FolderMark(const std::filesystem::path& data_dir) : path_(data_dir / "hot-folders") {
  std::error_code unreadable;
  is_set_ = std::make_shared<std::atomic<bool>>(std::filesystem::exists(path_, unreadable) || unreadable);
}

void FolderMark::set(Runtime& runtime) const {
  if (is_set_->exchange(true)) return;
  runtime.offload(
      Work::kDisk, [path = path_, is_set = is_set_] { *is_set = replace_file(path, {}).has_value(); }, [] {});
}

}  // namespace relaymesh::gateway
