#include "gateway/api/folder_reports.h"

#include <boost/json/value_to.hpp>

namespace relaymesh::gateway {
namespace {

namespace json = boost::json;

constexpr size_t kMostItems = 20'000;
constexpr size_t kMostTextBytes = 4096;

/// It reaches a terminal, through `relaymesh status`.
std::string plain_text(const json::value& value) {
  std::string text(value.as_string());
  if (text.size() > kMostTextBytes) text = "(too long)";
  std::ranges::replace_if(
      text, [](unsigned char c) { return c < ' '; }, ' ');
  return text;
}

/// By how the hot folders begin a problem of one peer's or channel's folders.
bool is_about(std::string_view problem, const std::string& label) {
  const std::array starts{label + "/", "sending to " + label + ": ", "taking files for " + label + ": ",
                          "receiving from " + label + ": ",
                          "a withdrawn file may still be delivered: read reasons/" + label + "/"};
  return std::ranges::any_of(starts, [&](const std::string& start) { return problem.starts_with(start); });
}

}  // namespace

Result<FolderReport> FolderReport::parse(const json::object& body, Instant now) {
  FolderReport report{.time = now};
  try {
    for (const json::value& given : body.at("peers").as_array()) {
      Peer& peer = report.peers[plain_text(given.at("peer"))];
      for (size_t i = 0; i < kCounts.size(); ++i) {
        const std::string_view count = kCounts[i].first;
        // The hot folders of 0.3.3 lack this one.
        if (count == "vanished_files" && !given.as_object().contains(count)) continue;
        peer.counts[i] = given.at(count).to_number<uint64_t>();
      }
      peer.oldest_unread = plain_text(given.at("oldest_unread"));
    }
    for (const json::value& problem : body.at("problems").as_array()) report.problems.push_back(plain_text(problem));
  } catch (const std::exception&) {
    return fail("the body must be a report as docs/openapi.json describes it");
  }
  if (report.peers.size() + report.problems.size() > kMostItems)
    return fail("a report has at most {} items", kMostItems);
  return report;
}

FolderReport FolderReport::about(const std::string& bank) const {
  FolderReport part{.time = time};
  for (const auto& [label, peer] : peers) {
    if (label != bank && !label.starts_with(bank + "@")) continue;
    part.peers.emplace(label, peer);
    for (const std::string& problem : problems) {
      if (is_about(problem, label)) part.problems.push_back(problem);
    }
  }
  return part;
}

json::object FolderReport::view(Instant now) const {
  json::array views;
  for (const auto& [name, peer] : peers) {
    json::object view{{"peer", name}, {"oldest_unread", peer.oldest_unread}};
    for (size_t i = 0; i < kCounts.size(); ++i) view[kCounts[i].first] = peer.counts[i];
    views.push_back(std::move(view));
  }
  return {{"age_ms", to_ms(now - time)},
          {"peers", std::move(views)},
          {"problems", json::array(problems.begin(), problems.end())}};
}

}  // namespace relaymesh::gateway
