#pragma once

#include <map>

#include "bank/local_files.h"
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

}  // namespace relaymesh::bank
