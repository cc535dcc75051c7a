#include "bank/folders/shown_ahead.h"

#include <boost/json/serialize.hpp>

#include "bank/client/fields.h"
#include "bank/client/file_names.h"
#include "base/files.h"

namespace relaymesh::bank {
namespace {

namespace json = boost::json;

constexpr size_t kMostBytes = 1024 * 1024 * 1024;

}  // namespace

Status ShownAhead::look() {
  RM_TRY(load());
  if (is_absent(inbox_.view)) return {};
  const Cursor cursor = load_cursor(inbox_.cursor()).value_or(std::nullopt).value_or(Cursor());
  RM_ASSIGN(const std::string folder, inbox_.identity());
  RM_ASSIGN(auto files, list_numbered(inbox_.view));
  std::erase_if(files, [&](const NumberedFile& file) {
    const auto note = notes_.find(file.path.filename());
    const bool is_read = note != notes_.end() && note->second.folder == folder && !note->second.sha256.empty();
    return is_read || !cursor.wants(file.number);
  });
  // The names are saved first, since the reading may take minutes.
  for (const NumberedFile& file : files) notes_[file.path.filename()] = {file.number, folder};
  if (!files.empty()) is_saved_ = false;
  follow(cursor);
  for (const NumberedFile& file : files) {
    const Result<Content> content = hash_file(file.path);
    if (!content) continue;
    notes_[file.path.filename()].sha256 = to_hex(content->sha256);
    is_saved_ = false;
  }
  follow(cursor);
  return {};
}

ShownAhead::Verdict ShownAhead::was_shown(const Batch& batch, const std::string& file_name) const {
  const auto found = notes_.find(file_name);
  if (found == notes_.end()) return Verdict::kNo;
  const Note& note = found->second;
  if (note.sha256.empty()) return is_absent(inbox_.view / file_name) ? Verdict::kUnsure : Verdict::kNo;
  if (note.sha256 != batch.sha256) return Verdict::kNo;
  return !note.folder.empty() && inbox_.identity() == note.folder ? Verdict::kYes : Verdict::kUnsure;
}

void ShownAhead::follow(const Cursor& cursor) {
  if (std::erase_if(notes_, [&](const auto& note) { return !cursor.wants(note.second.seq); }) > 0) is_saved_ = false;
  if (is_saved_) return;
  json::array files;
  for (const auto& [name, note] : notes_)
    files.push_back({{"name", as_utf8(name)}, {"seq", note.seq}, {"folder", note.folder}, {"sha256", note.sha256}});
  const std::string text = json::serialize(json::object{{"files", std::move(files)}});
  is_saved_ = (notes_.empty() ? remove_file(path_) : replace_file(path_, as_bytes(text))).has_value();
}

Status ShownAhead::load() {
  if (is_absent(path_)) return {};
  RM_ASSIGN(const Bytes text, read_file(path_, kMostBytes));
  const json::value saved = parse_json(as_text(text));
  for (const json::value& file : list_at(saved, "/files")) {
    notes_.try_emplace(text_at(file, "/name"),
                       Note{count_at(file, "/seq"), text_at(file, "/folder"), text_at(file, "/sha256")});
  }
  return {};
}

}  // namespace relaymesh::bank
