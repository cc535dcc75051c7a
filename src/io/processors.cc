#include "io/processors.h"

#include <algorithm>
#include <fstream>

namespace relaymesh::io {

size_t granted_processors(const std::filesystem::path& own_groups, const std::filesystem::path& root) {
  size_t least = usable_processors();
  std::ifstream groups(own_groups);
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::/")) continue;
    std::filesystem::path group = root;
    // Every group above it may have a limit too. One that has none says "max".
    for (const std::filesystem::path& step : std::filesystem::path("." + line.substr(3))) {
      group /= step;
      size_t quota = 0;
      size_t period = 0;
      if (std::ifstream(group / "cpu.max") >> quota >> period && period > 0)
        least = std::min(least, std::max<size_t>(quota / period, 1));
    }
  }
  return least;
}

}  // namespace relaymesh::io
