#include "bank/client/position.h"

#include <boost/json/serialize.hpp>
#include <charconv>

#include "bank/client/fields.h"
#include "base/files.h"

namespace relaymesh::bank {

namespace json = boost::json;

void Position::follow(const Page& page) {
  const auto lasts = [](const std::string& before, const std::string& now) { return !now.empty() && now == before; };
  if (!lasts(epoch, page.epoch)) undecided = std::max(undecided, tried);
  // A gateway that has just started gives no `peer_epoch`, which does not say that it has changed.
  if (peer_epoch.empty() || !page.peer_epoch.empty()) {
    if (!lasts(peer_epoch, page.peer_epoch)) doubted = std::max(doubted, undecided);
    undecided = 0;
    peer_epoch = page.peer_epoch;
  }
  // After a rollback, the files that are sent again get lower numbers.
  after = std::min(after, page.accepted_through);
  epoch = page.epoch;
}

std::optional<uint64_t> count_of_forks(std::string_view peer_epoch) {
  if (peer_epoch.empty()) return std::nullopt;
  // It is `EPOCH-COUNT`.
  uint64_t count = 0;
  if (const size_t dash = peer_epoch.rfind('-'); dash != std::string_view::npos)
    std::from_chars(peer_epoch.data() + dash + 1, peer_epoch.data() + peer_epoch.size(), count);
  return count;
}

std::vector<std::string> ids_of(std::span<const Submission> files) {
  std::vector<std::string> ids;
  for (const Submission& file : files) ids.push_back(file.id);
  return ids;
}

Status check_not_dropped(const Submission& file, const Page& page, bool is_doubted) {
  const bool was_dropped = page.dropped.contains(to_hex(file.content.sha256));
  if ((!was_dropped && !is_doubted) || std::ranges::count(page.batches, file.id, &Batch::id) > 0) return {};
  return fail("`relaymesh fork resolve` {} dropped {}. Send it again only if the peer should have it",
              was_dropped ? "has" : "may have", file.id);
}

// The file has `doubted` as "accepted", which to 0.3.3 means the files that an earlier epoch may have accepted.

std::optional<Position> load_position(const std::filesystem::path& path) {
  const Result<Bytes> text = read_file(path, 4096);
  if (!text) return std::nullopt;
  const json::value saved = parse_json(as_text(*text));
  return Position{.after = count_at(saved, "/after"),
                  .tried = count_at(saved, "/tried"),
                  .doubted = count_at(saved, "/accepted"),
                  .epoch = text_at(saved, "/epoch"),
                  .peer_epoch = text_at(saved, "/peer_epoch"),
                  .inherited = has(saved, "/inherited") ? count_at(saved, "/inherited") : UINT64_MAX,
                  .undecided = count_at(saved, "/undecided"),
                  .forks = has(saved, "/forks") ? count_at(saved, "/forks")
                                                : count_of_forks(text_at(saved, "/peer_epoch")).value_or(0),
                  .forks_heard_ns = count_at(saved, "/forks_heard_ns")};
}

Status save_position(const std::filesystem::path& path, const Position& position) {
  const json::value saved{{"after", position.after},
                          {"tried", position.tried},
                          {"accepted", position.doubted},
                          {"epoch", position.epoch},
                          {"peer_epoch", position.peer_epoch},
                          {"inherited", position.inherited},
                          {"undecided", position.undecided},
                          {"forks", position.forks},
                          {"forks_heard_ns", position.forks_heard_ns}};
  return replace_file(path, as_bytes(json::serialize(saved)));
}

}  // namespace relaymesh::bank
