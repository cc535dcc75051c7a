#include "network/table.h"

#include <gmock/gmock.h>

#include "support/enrolled_network.h"

namespace relaymesh::network {
namespace {

using relaymesh::testing::fault_of;
using ::testing::HasSubstr;
using Items = std::vector<std::pair<std::string, double>>;

Result<Items> read(std::string_view text) {
  const Columns columns{.required = {"name", "price_per_gb"}, .optional = {"note"}, .most_rows = 20};
  RM_ASSIGN(const Table table, Table::parse("prices.csv", text, columns));
  Items items;
  for (const Row& row : table.rows()) {
    RM_ASSIGN(const double price, row.number("price_per_gb", 0, 5000));
    items.emplace_back(row.text("name"), price);
  }
  return items;
}

TEST(Table, ReadsAFileHoweverItWasSaved) {
  for (const std::string_view text : {
           "name,price_per_gb\noak,0.5\nelm,1.125\n",
           "name,price_per_gb\roak,0.5\relm,1.125",
           "\xef\xbb\xbfname,price_per_gb\r\noak,0.5\r\nelm,1.125\r\n",
           "name;price_per_gb\noak;0,5\nelm;1,125\n",
           "name;price_per_gb\noak;0.5\nelm;1.125\n",
           "name\tnote\tprice_per_gb\noak\t\t5.0E-1\nelm\t\t1.125\n",
           "sep=;\nPrices, 2027;\n;\nName ;Price per GB\n\n oak\xc2\xa0;+0,5;;\n;;\n\"elm\";\"1,125\"\n\n",
           "price_per_gb,other,name\n0.5,\"two\nlines\",oak\n1.125,,elm\n",
       }) {
    const auto items = read(text);
    ASSERT_TRUE(items) << text << fault_of(items);
    EXPECT_EQ(*items, (Items{{"oak", 0.5}, {"elm", 1.125}})) << text;
  }
}

TEST(Table, NamesTheFileLineAndCauseOfAFault) {
  using namespace std::string_view_literals;
  for (const auto& [text, fault] : std::vector<std::pair<std::string_view, std::string_view>>{
           {"", "prices.csv has no header"},
           {"name,cost\n", "prices.csv, line 1: the header has no column named price_per_gb"},
           {"name,price_per_gb,name\n", "line 1: two columns are named name"},
           {"name,price_per_gb\n\"a\nb\",1\n\noak,cheap\n", "line 5: price_per_gb is 'cheap'"},
           {"name,price_per_gb\noak\n", "line 2: price_per_gb is empty"},
           {"name,price_per_gb\noak,nan\n", "line 2: price_per_gb is 'nan'"},
           {"name,price_per_gb\noak,\x1b[2J\n", "is '?[2J'"},
           {"name,price_per_gb\noak,-1\n", "line 2: price_per_gb is -1; it must be from 0 to 5000"},
           {"name,price_per_gb\noak,0,5\n", "line 2: 3 cells under a header of 2"},
           {"name,price_per_gb\noak,\"1,000\"\n", "line 2: price_per_gb is '1,000', which reads two ways"},
           {"name;price_per_gb\noak;1.000\n", "reads two ways"},
           {"name;price_per_gb\nelm;0,5\noak;1.000\n", "line 3: price_per_gb is '1.000', which reads two ways"},
           {"name,price_per_gb\nelm,1\n\"oak,1\nfir,2\n", "line 3: a quote is misplaced or never closed"},
           {"name,price_per_gb\nz\xfcrich,1\n", "line 2: this is not UTF-8"},
           {"\xff\xfen\0a\0"sv, "line 1: this is not UTF-8"},
       }) {
    EXPECT_THAT(fault_of(read(text)), HasSubstr(fault)) << text;
  }
}

TEST(Table, RefusesTooManyRows) {
  std::string text = "name,price_per_gb\n";
  for (int row = 0; row < 20; ++row) text += "oak,1\n";
  EXPECT_TRUE(read(text));
  EXPECT_THAT(fault_of(read(text + "elm,1\n")), HasSubstr("over the limit of 20 rows"));
}

TEST(TableWriter, KeepsTextAsTextAndReadsBack) {
  const Items items{{"=1+1", 1.25}, {"@sum", 1e-7}, {"-x", 3}, {"a,\"b\";c", 1000}, {"'=quoted", 0}, {"two\nlines", 2}};
  TableWriter writer({"name", "price_per_gb"});
  for (const auto& [name, price] : items) writer.text(name).number(price).end_row();
  EXPECT_THAT(writer.csv(), HasSubstr("\n'=1+1,1.25\n'@sum,1e-07\n'-x,3\n\"a,\"\"b\"\";c\",1000\n"));
  EXPECT_EQ(read(writer.csv()).value(), items);
}

}  // namespace
}  // namespace relaymesh::network
