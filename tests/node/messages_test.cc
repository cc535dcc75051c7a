#include "node/messages.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace relaymesh::node {
namespace {

TEST(LedgerPage, IsRefusedUnlessItsLinesAreInOrder) {
  const LedgerPage page{.lines = {{{NodeId{1}, NodeId{3}, 1, "oak"}, {5}}, {{NodeId{2}, NodeId{3}, 1, "oak"}, {7}}}};
  Bytes bytes = encode(page);
  EXPECT_EQ(decode_ledger_page(bytes).value().total_bytes(), 12U);

  const auto line_bytes = static_cast<ptrdiff_t>(bytes.size() - encode(LedgerPage{}).size()) / 2;
  const auto second = bytes.end() - line_bytes;
  std::swap_ranges(second - line_bytes, second, second);
  EXPECT_FALSE(decode_ledger_page(bytes).has_value());
  std::copy(second, bytes.end(), second - line_bytes);
  EXPECT_FALSE(decode_ledger_page(bytes).has_value());
}

}  // namespace
}  // namespace relaymesh::node
