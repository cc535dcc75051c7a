#pragma once

#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "bank/client/cursor.h"
#include "bank/client/local_files.h"
#include "base/files.h"

namespace relaymesh::bank {

using Contents = std::map<std::string, std::string>;

/// Each file's name and text. Nothing for a folder that is not there.
inline Contents contents_of(const std::filesystem::path& folder) {
  Contents contents;
  for (const std::string& name : list_names(folder).value_or(std::vector<std::string>())) {
    contents[name] = as_text(read_file(folder / name, 4096).value());
  }
  return contents;
}

/// Makes the cursor what it was between saving these batches and handing them over.
inline void mark_unshown(const std::filesystem::path& path, const SeqSet& batches) {
  Cursor cursor = load_cursor(path).value().value_or(Cursor());
  cursor.unshown = batches;
  ASSERT_TRUE(save_cursor(path, cursor));
}

/// Beside the file, as `sha256sum` writes it of an original with that text.
inline void write_checksum(const std::filesystem::path& file, std::string_view text) {
  std::ofstream(file.string() + ".sha256") << to_hex(crypto::sha256(as_bytes(text))) << "  " << file.string() << '\n';
}

}  // namespace relaymesh::bank
