#include "bank/folders/kept_places.h"

#include "bank/client/file_names.h"
#include "bank/folders/sending_folder.h"
#include "base/files.h"

namespace relaymesh::bank {

KeptPlaces::KeptPlaces(const std::filesystem::path& root, const std::string& peer)
    : notes_(root / kPrivateFolder / "to" / peer / "places"), failed_(root / "failed" / peer) {}

// A note is one line, as `sha256sum` would print it in `failed`.

Result<std::vector<Parcel>> KeptPlaces::load() const {
  std::vector<Parcel> files;
  if (is_absent(notes_)) return files;
  RM_ASSIGN(const auto notes, list_numbered(notes_));
  for (const NumberedFile& note : notes) {
    RM_ASSIGN(const Bytes text, read_file(note.path, 4096));
    Parcel& file = files.emplace_back(Parcel{note});
    const std::string_view line = as_text(text);
    const size_t digits = 2 * file.content.sha256.size();
    const auto hash = from_hex(line.substr(0, digits));
    if (!hash || line.size() < digits + 4) return fail("{} is damaged: delete it", note.path.string());
    std::ranges::copy(*hash, file.content.sha256.begin());
    file.path = failed_ / std::filesystem::path(line.substr(digits + 2, line.size() - digits - 3)).filename();
  }
  return files;
}

Status KeptPlaces::keep(const Parcel& file, const std::string& name_in_failed) const {
  RM_TRY(make_folder(notes_));
  return replace_file(note_of(file), as_bytes(fmt::format("{}  {}\n", to_hex(file.content.sha256), name_in_failed)));
}

Status KeptPlaces::give_up(const NumberedFile& file) const { return remove_file(note_of(file)); }

std::filesystem::path KeptPlaces::note_of(const NumberedFile& file) const {
  return notes_ / numbered_name(file.number, file.name, file.separator);
}

}  // namespace relaymesh::bank
