#include "io/processors.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/scratch_folder.h"

namespace relaymesh::io {
namespace {

TEST(Processors, TheTightestQuotaOfAnyEnclosingControlGroupCounts) {
  const ScratchFolder folder;
  const std::filesystem::path& root = folder.path();
  std::filesystem::create_directories(root / "system.slice/gateway.service");
  EXPECT_EQ(granted_processors(root / "own", root), usable_processors());
  std::ofstream(root / "own") << "1:cpu:/other\n0::/system.slice/gateway.service\n";
  std::ofstream(root / "system.slice/gateway.service/cpu.max") << "max 100000\n";
  EXPECT_EQ(granted_processors(root / "own", root), usable_processors());
  std::ofstream(root / "system.slice/cpu.max") << "250000 100000\n";
  EXPECT_EQ(granted_processors(root / "own", root), std::min<size_t>(usable_processors(), 2));
  std::ofstream(root / "cpu.max") << "50000 100000\n";
  EXPECT_EQ(granted_processors(root / "own", root), 1);
}

}  // namespace
}  // namespace relaymesh::io
