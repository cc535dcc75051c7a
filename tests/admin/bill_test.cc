#include <gmock/gmock.h>

#include "admin/invoice.h"
#include "base/codec.h"
#include "support/enrolled_network.h"

namespace relaymesh::admin {
namespace {

using testing::fault_of;
using ::testing::HasSubstr;

constexpr uint64_t kGb = 1'000'000'000;

struct BillTest : ::testing::Test, testing::EnrolledNetwork {
  [[nodiscard]] Bytes page(NodeId bank, const crypto::Identity& signer, const std::string& carrier = "oak") const {
    const node::LedgerPage counts{
        day, 1, {{{kEast, kOak, 0.01, carrier}, {50 * kGb, kGb}}, {{kElm, kWest, 0.01, "elm"}, {10 * kGb}}}};
    return Writer().blob(sign_report(node::ReportKind::kLedgerPage, encode(counts), bank, signer)).take();
  }
  [[nodiscard]] Bill bill(Grouping grouping, std::optional<std::string> carrier = {}) const {
    Bill sum(current, grouping, std::move(carrier));
    EXPECT_TRUE(sum.add_day(day, Writer().raw(page(kEast, key(kEast))).raw(page(kWest, key(kWest))).view()));
    return sum;
  }
  [[nodiscard]] Result<Comparison> check(std::string_view csv) const {
    RM_ASSIGN(const Invoice invoice, read_invoice(write("invoice.csv", csv), day, day));
    return compare(invoice, bill({.day = invoice.by_day, .link = true}), current.network, {});
  }

  network::Map current = map(1);
  node::Day day = std::chrono::year(2027) / 1 / 31;
};

TEST_F(BillTest, GroupsAndFilters) {
  EXPECT_THAT(bill({.day = true, .carrier = true}).csv(),
              HasSubstr("2027-01-31,oak,100000000000,1.000000000,2000000000,0.020000000"));
  const Bill by_bank = bill({.link = true, .bank = true}, "elm");
  EXPECT_EQ(by_bank.rows().size(), 2);
  EXPECT_THAT(by_bank.csv(), ::testing::StartsWith("from,to,bank,bytes,dollars,rejected_bytes,rejected_dollars"));
  EXPECT_THAT(by_bank.csv(), HasSubstr("elm-1,west,east,10000000000,"));
}

TEST_F(BillTest, AHostileNameIsNoFormula) {
  Bill sum(current, {.carrier = true}, {});
  ASSERT_TRUE(sum.add_day(day, page(kEast, key(kEast), "=cmd|'/c calc'!A1,\"x\"")));
  EXPECT_THAT(sum.csv(), HasSubstr("\"'=cmd|'/c calc'!A1,\"\"x\"\"\","));
}

TEST_F(BillTest, CountsAFormerKeysPagesButNoForgedOrRepeatedOnes) {
  Bill sum(current, {}, {});
  EXPECT_THAT(fault_of(sum.add_day(day, page(kEast, stranger))), HasSubstr("never its bank's key"));
  current.enrolments[0].former_keys = {stranger.public_key()};
  const Bytes once = page(kEast, stranger);
  EXPECT_TRUE(sum.add_day(day, once));
  EXPECT_THAT(fault_of(sum.add_day(day, Writer().raw(once).raw(once).view())), HasSubstr("twice"));
  EXPECT_FALSE(sum.add_day(day + std::chrono::days(1), once));
  EXPECT_FALSE(sum.add_day(day, ByteView(once).first(once.size() - 1)));
}

TEST_F(BillTest, AnHonestInvoiceFromASpreadsheetPasses) {
  const auto result = check(
      "\xef\xbb\xbfOak Ltd, January;;;\r\n\r\nFrom;To;GB;Dollars\r\neast;oak-1;60,5;0,61\r\n"
      "east;oak-1;40,5;0,41\r\nTotal;;101;1,02\r\n");
  ASSERT_TRUE(result) << fault_of(result);
  EXPECT_EQ(result->disputed_lines, 0) << result->csv;
  EXPECT_NEAR(result->invoiced_dollars, 1.02, 1e-9);
  EXPECT_EQ(result->ledger.rejected_bytes, 2 * kGb);
}

TEST_F(BillTest, ExposesEachKindOfOverBilling) {
  const Comparison result =
      check(
          "day,from,to,gb,dollars\n2027-01-31,east,oak-1,110.5,1.10\n2027-01-31,elm-1,west,20,0.30\n"
          "2027-01-31,fir-1,west,5,0.05\n2027-01-31,oak-1,mars,1,7\n")
          .value();
  for (const char* line : {"east,oak-1,too_many_bytes", "elm-1,west,price_too_high", "fir-1,west,too_many_bytes",
                           "oak-1,mars,unknown_link"}) {
    EXPECT_THAT(result.csv, HasSubstr(line));
  }
  EXPECT_NEAR(result.over_billed_dollars, 0.10 + 0.10 + 0.05 + 7, 1e-9);
}

TEST_F(BillTest, NamesWhatIsWrongWithAnInvoice) {
  EXPECT_THAT(fault_of(check("from,to,terabytes\neast,oak-1,1\n")), HasSubstr("gb or bytes"));
  EXPECT_THAT(fault_of(check("day,from,to,gb\n31/01/2027,east,oak-1,1\n")), HasSubstr("YYYY-MM-DD"));
  EXPECT_THAT(fault_of(check("day,from,to,gb\n2027-02-30,east,oak-1,1\n")), HasSubstr("YYYY-MM-DD"));
  EXPECT_THAT(fault_of(check("day,from,to,gb\n2027-02-01,east,oak-1,1\n")), HasSubstr("outside the period"));
  EXPECT_THAT(fault_of(check("from,to,gb\n")), HasSubstr("no rows"));
}

}  // namespace
}  // namespace relaymesh::admin
