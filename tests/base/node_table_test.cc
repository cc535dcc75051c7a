#include "base/node_table.h"

#include <gtest/gtest.h>

namespace relaymesh {
namespace {

TEST(NodeTable, KeepsTheFirstValueInPlaceAsItGrows) {
  NodeTable<int> table;
  EXPECT_EQ(table.find(NodeId{3}), nullptr);
  const int& first = table.obtain(NodeId{3}, 30);
  table.obtain(NodeId{65535}, 1);
  table.obtain(NodeId{0}, 2);
  EXPECT_EQ(&table.obtain(NodeId{3}, 31), &first);
  EXPECT_EQ(first, 30);
  EXPECT_EQ(table.find(NodeId{4}), nullptr);
  EXPECT_EQ(table.nodes(), (std::vector{NodeId{0}, NodeId{3}, NodeId{65535}}));
}

TEST(NodeTable, GivesUpAValueOnce) {
  NodeTable<int> table;
  table.obtain(NodeId{2}, 20);
  EXPECT_EQ(table.take(NodeId{9}), nullptr);
  EXPECT_EQ(*table.take(NodeId{2}), 20);
  EXPECT_EQ(table.take(NodeId{2}), nullptr);
  EXPECT_TRUE(table.nodes().empty());
}

}  // namespace
}  // namespace relaymesh
