#include "bank/client/cursor.h"

#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>

#include "bank/client/fields.h"
#include "base/files.h"
#include "base/random.h"

namespace relaymesh::bank {
namespace {

namespace icl = boost::icl;
namespace json = boost::json;

constexpr uint64_t kPlainVersion = 1;
/// While it has unshown batches or doubts. An earlier release would skip or repeat those, and refuses this version.
constexpr uint64_t kBusyVersion = 2;
constexpr size_t kMaxCursorBytes = 256 * 1024 * 1024;
constexpr uint64_t kStampsDrawnFrom = uint64_t{1} << 52;

json::array to_ranges(const SeqSet& set) {
  json::array ranges;
  for (const auto& range : set) ranges.emplace_back(json::array{icl::first(range), icl::last(range)});
  return ranges;
}

SeqSet from_ranges(const json::array& ranges) {
  SeqSet set;
  for (const json::value& range : ranges)
    set += SeqSet::interval_type::closed(count_at(range, "/0"), count_at(range, "/1"));
  return set;
}

}  // namespace

void Turn::restamp(uint64_t at_gateway) {
  last_stamp = at_gateway;
  next_stamp = 1 + Random::from_system().below(kStampsDrawnFrom);
}

void Cursor::fetch_again(const SeqSet& batches) {
  missing += batches;
  unshown -= batches;
  unread -= batches;
}

uint64_t Cursor::first_held_back() const { return icl::first(in_doubt + missing + (seq + 1)); }

uint64_t Cursor::done_through() const {
  uint64_t through = seq;
  for (const SeqSet* set : {&unshown, &unread, &missing, &in_doubt}) {
    if (!set->empty()) through = std::min(through, icl::first(*set) - 1);
  }
  return through;
}

Result<std::optional<Cursor>> load_cursor(const std::filesystem::path& path) {
  if (std::error_code unreadable; !std::filesystem::exists(path, unreadable) && !unreadable) return std::nullopt;
  RM_ASSIGN(const Bytes text, read_file(path, kMaxCursorBytes));
  const json::value saved = parse_json(as_text(text));
  if (const uint64_t version = count_at(saved, "/version"); version != kPlainVersion && version != kBusyVersion) {
    return fail(
        "{} is not a cursor of version {} or {}: remove it to go on from the last batch that the gateway has as "
        "collected",
        path.string(), kPlainVersion, kBusyVersion);
  }
  Cursor cursor{.seq = count_at(saved, "/seq"),
                .chain = text_at(saved, "/chain"),
                .unshown = from_ranges(list_at(saved, "/unshown")),
                .lists_unshown = has(saved, "/unshown"),
                .unread = from_ranges(list_at(saved, "/unread")),
                .folder = text_at(saved, "/folder"),
                .missing = from_ranges(list_at(saved, "/missing")),
                .unseen = from_ranges(list_at(saved, "/doubted")),
                .in_doubt = from_ranges(list_at(saved, "/in_doubt")),
                .turn = {.collector = text_at(saved, "/turn/collector"),
                         .others_stamp = count_at(saved, "/turn/others_stamp"),
                         .last_stamp = count_at(saved, "/turn/last_stamp"),
                         .next_stamp = count_at(saved, "/turn/next_stamp")},
                .removing_collects = flag_at(saved, "/removing_collects")};
  // A cursor of 0.4.1 has collected too, and differs from its older copies by its position.
  if (!has(saved, "/turn")) cursor.turn.next_stamp = cursor.seq + 1;
  // Up to 0.3.3, unseen files were fetched again unasked, and a sweep was the suspicion of an `rm -r`.
  cursor.unread += cursor.missing & cursor.unseen;
  cursor.missing -= cursor.unseen;
  if (count_at(saved, "/sweep/sign") != 0) cursor.unseen = cursor.unread;
  cursor.tidied = has(saved, "/tidied") ? count_at(saved, "/tidied") : cursor.done_through();
  for (const json::value& mark : list_at(saved, "/marks_by_hour"))
    cursor.marks_by_hour[count_at(mark, "/0")] = count_at(mark, "/1");
  return cursor;
}

Status save_cursor(const std::filesystem::path& path, const Cursor& cursor) {
  const bool is_plain = cursor.unshown.empty() && cursor.in_doubt.empty();
  const json::value saved{{"version", is_plain ? kPlainVersion : kBusyVersion},
                          {"seq", cursor.seq},
                          {"chain", cursor.chain},
                          {"unshown", to_ranges(cursor.unshown)},
                          {"unread", to_ranges(cursor.unread)},
                          {"folder", cursor.folder},
                          {"missing", to_ranges(cursor.missing)},
                          {"doubted", to_ranges(cursor.unseen)},
                          {"in_doubt", to_ranges(cursor.in_doubt)},
                          {"turn",
                           {{"collector", cursor.turn.collector},
                            {"others_stamp", cursor.turn.others_stamp},
                            {"last_stamp", cursor.turn.last_stamp},
                            {"next_stamp", cursor.turn.next_stamp}}},
                          {"removing_collects", cursor.removing_collects},
                          {"tidied", cursor.tidied},
                          {"marks_by_hour", json::value_from(cursor.marks_by_hour)}};
  return replace_file(path, as_bytes(json::serialize(saved)));
}

}  // namespace relaymesh::bank
