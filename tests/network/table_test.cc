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

TEST(Table, ReadsPastedSpacesAsTheyLook) {
  for (const std::string_view name :
       {"Big\u00a0Oak", "Big\u202fOak\u2003", "\u200bBig\u3000Oa\ufeffk", "Big \u00a0O\u00adak\u200e"})
    EXPECT_EQ(read(fmt::format("name,price_per_gb\n{},1\n", name)).value(), (Items{{"Big Oak", 1}}));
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
           {"Prices\nelm,1\nname,price_per_gb\noak,2\n",
            "line 2: this row looks like data, but the header is below it"},
           {"elm,1\nname,price_per_gb\n", "line 1: this row looks like data"},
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

TEST(Table, TellsARowOfWordsFromATitle) {
  const auto parse = [](std::string_view text) {
    return Table::parse("enrolments.csv", text, {.required = {"id", "address", "key"}, .optional = {"state"}});
  };
  EXPECT_THAT(fault_of(parse("elm,e:1,ab,\nid,address,key,state\noak,o:1,cd,active\n")), HasSubstr("line 1: this row"));
  EXPECT_TRUE(parse("Enrolments,January\nid,address,key,state\noak,o:1,cd,active\n"));
}

Result<Table> with_extra(std::string_view header, std::string_view cell) {
  const Columns columns{.required = {"id"}, .optional = {"state", "unit", "surplus"}};
  return Table::parse("nodes.csv", fmt::format("id,{}\noak,\nelm,{}\n", header, cell), columns);
}

TEST(Table, RefusesAColumnThatLooksMeantForOneThatIsMissing) {
  for (const char* header :
       {"Status", "units", "failure unit", "Unit (relay/carrier)", "surpuls", "surplu", "Enabled"}) {
    EXPECT_THAT(fault_of(with_extra(header, "x")),
                HasSubstr(fmt::format("line 3: the column '{}' is not read", header)));
    EXPECT_TRUE(with_extra(header, "")) << "an empty column changes nothing";
  }
}

TEST(Table, RefusesAColumnOfAnyNameThatHoldsASetting) {
  EXPECT_THAT(fault_of(with_extra("Zustand", "Revoked")), HasSubstr("the column 'Zustand' says 'Revoked'"));
  EXPECT_THAT(fault_of(with_extra(",state", "draining")), HasSubstr("the column number 2 says 'draining'"));
}

TEST(Table, NamesEveryOtherColumnThatItIgnoresUnlessItIsANote) {
  EXPECT_THAT(with_extra("Owner", "Ann").value().ignored_columns(), ::testing::ElementsAre("'Owner'"));
  for (const char* header : {"#status", "Notes", "comment"}) {
    EXPECT_THAT(with_extra(header, "revoked").value().ignored_columns(), ::testing::IsEmpty());
  }
}

Result<Figure> figure_of(std::string_view cell, std::string_view beside = "1") {
  RM_ASSIGN(const Table table, Table::parse("bill.csv", fmt::format("a;b\n{};{}\n", cell, beside), {{"a", "b"}}));
  return table.rows().front().figure("a");
}

TEST(Table, ReadsFiguresAsBillsPrintThem) {
  for (const auto& [cell, value, decimals] :
       std::vector<std::tuple<std::string_view, double, int>>{{"$1,234.50", 1234.5, 2},
                                                              {"1.234.567,8 USD", 1234567.8, 1},
                                                              {"1\u00a0234,567", 1234.567, 3},
                                                              {"1'000", 1000, 0},
                                                              {"1,234,567", 1234567, 0},
                                                              {"($12.00)", -12, 2},
                                                              {"-$0.5", -0.5, 1},
                                                              {"$ -3", -3, 0},
                                                              {"7.25 CR", -7.25, 2},
                                                              {"5.2E-2", 0.052, 3},
                                                              {"+4", 4, 0}}) {
    const Result<Figure> figure = figure_of(cell);
    ASSERT_TRUE(figure) << fault_of(figure);
    EXPECT_DOUBLE_EQ(figure->value, value) << cell;
    EXPECT_EQ(figure->decimals, decimals) << cell;
  }
  EXPECT_EQ(figure_of("1,250", "0.5").value().value, 1250);
  EXPECT_EQ(figure_of("1,250", "0,5").value().value, 1.25);
  EXPECT_THAT(fault_of(figure_of("$1,250")), HasSubstr("reads two ways"));
  for (const char* cell : {"\u20ac5", "5 GB", "1,23,456", "--5", "$", "(5", "1e999", "nan"})
    EXPECT_FALSE(figure_of(cell)) << cell;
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
