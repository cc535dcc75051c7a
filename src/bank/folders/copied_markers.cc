#include "bank/folders/copied_markers.h"

#include <boost/json/serialize.hpp>

#include "bank/client/fields.h"
#include "bank/client/file_names.h"
#include "bank/client/volume.h"
#include "base/files.h"

namespace relaymesh::bank {
namespace {

constexpr size_t kMostOutboxNoteBytes = 256 * 1024 * 1024;

}  // namespace

Status CopiedMarkers::follow(const std::vector<std::string>& names,
                             const std::function<bool(const std::string&)>& may_be_stale) {
  if (note_.empty() || !has_lasting_identity(outbox_)) return {};
  if (!identity_) RM_TRY(load());
  RM_ASSIGN(const std::string identity, identity_of_folder(outbox_));
  if (identity_ != identity) {
    dates_.clear();
    for (const std::string& name : identity_ == "" ? std::vector<std::string>() : names) {
      if (!name.ends_with(kMarkerSuffix)) continue;
      const std::string file = name.substr(0, name.size() - kMarkerSuffix.size());
      RM_ASSIGN(const auto marker, look_at(outbox_ / name));
      // One that is dated before its birth has kept its date.
      if (marker && marker->written_ns >= born_ns(outbox_ / name) && may_be_stale(file))
        dates_[as_utf8(file)] = marker->written_ns;
    }
    identity_ = identity;
    is_saved_ = false;
  }
  if (is_saved_) return {};
  boost::json::array markers;
  for (const auto& [file, date] : dates_) markers.push_back({{"file", file}, {"date", date}});
  const boost::json::value note{{"outbox", identity}, {"markers", std::move(markers)}};
  // A full disk stops no file. The next start finds the old note, and doubts again.
  is_saved_ = replace_file(note_, as_bytes(boost::json::serialize(note))).has_value();
  return {};
}

bool CopiedMarkers::has(const std::string& name) const {
  const auto doubted = dates_.find(as_utf8(name));
  if (doubted == dates_.end()) return false;
  const std::optional<FileStamp> marker = stamp_of(outbox_ / (name + std::string(kMarkerSuffix)));
  return !marker || marker->written_ns == doubted->second;
}

Status CopiedMarkers::load() {
  RM_ASSIGN(const Bytes text, is_absent(note_) ? Bytes() : read_file(note_, kMostOutboxNoteBytes));
  const boost::json::value note = parse_json(as_text(text));
  identity_ = text_at(note, "/outbox");
  for (const boost::json::value& marker : list_at(note, "/markers"))
    dates_[text_at(marker, "/file")] = static_cast<int64_t>(count_at(marker, "/date"));
  return {};
}

}  // namespace relaymesh::bank
