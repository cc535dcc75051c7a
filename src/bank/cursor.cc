#include "bank/cursor.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "bank/fields.h"
#include "base/files.h"

namespace relaymesh::bank {
namespace {

namespace icl = boost::icl;
namespace json = boost::json;

constexpr uint64_t kVersion = 1;
constexpr size_t kMaxCursorBytes = 256 * 1024 * 1024;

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

uint64_t Cursor::done_through() const {
  uint64_t through = seq;
  for (const SeqSet* set : {&unread, &missing}) {
    if (!set->empty()) through = std::min(through, icl::first(*set) - 1);
  }
  return through;
}

Result<std::optional<Cursor>> load_cursor(const std::filesystem::path& path) {
  if (std::error_code unreadable; !std::filesystem::exists(path, unreadable) && !unreadable) return std::nullopt;
  RM_ASSIGN(const Bytes text, read_file(path, kMaxCursorBytes));
  json::error_code not_json;
  const json::value saved = json::parse(as_text(text), not_json);
  if (count_at(saved, "/version") != kVersion) {
    return fail(
        "{} is not a cursor of version {}: remove it to go on from the last batch that the gateway has as "
        "collected",
        path.string(), kVersion);
  }
  return Cursor{count_at(saved, "/seq"),
                text_at(saved, "/chain"),
                from_ranges(list_at(saved, "/unread")),
                text_at(saved, "/folder"),
                from_ranges(list_at(saved, "/missing")),
                from_ranges(list_at(saved, "/doubted")),
                {static_cast<Sweep::Sign>(count_at(saved, "/sweep/sign")), count_at(saved, "/sweep/listed_through")},
                {from_ranges(list_at(saved, "/held_sweep/fresh")), flag_at(saved, "/held_sweep/has_lost_own_file")},
                from_ranges(list_at(saved, "/moved_in"))};
}

Status save_cursor(const std::filesystem::path& path, const Cursor& cursor) {
  const json::value saved{
      {"version", kVersion},
      {"seq", cursor.seq},
      {"chain", cursor.chain},
      {"unread", to_ranges(cursor.unread)},
      {"folder", cursor.folder},
      {"missing", to_ranges(cursor.missing)},
      {"doubted", to_ranges(cursor.doubted)},
      {"sweep", {{"sign", static_cast<int>(cursor.sweep.sign)}, {"listed_through", cursor.sweep.listed_through}}},
      {"held_sweep",
       {{"fresh", to_ranges(cursor.held_sweep.fresh)}, {"has_lost_own_file", cursor.held_sweep.has_lost_own_file}}},
      {"moved_in", to_ranges(cursor.moved_in)}};
  return replace_file(path, as_bytes(json::serialize(saved)));
}

}  // namespace relaymesh::bank
