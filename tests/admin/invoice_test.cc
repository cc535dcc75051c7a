#include "admin/invoice.h"

#include <gmock/gmock.h>

#include "admin/served_ledger.h"

namespace relaymesh::admin {
namespace {

using ::testing::AllOf;
using testing::fault_of;
using ::testing::HasSubstr;

/// The ledger has 100 GB from east to oak-1 and 20 from elm-1 to west, at a cent each.
struct InvoiceTest : ::testing::Test, ServedLedger {
  InvoiceTest() {
    post(kEast, page());
    post(kWest, page());
  }

  Result<InvoiceComparison> check(std::string_view csv, const InvoiceFormat& format = {}, Terms terms = {}) {
    RM_ASSIGN(const Invoice invoice, read_invoice(write("invoice.csv", csv), period, format));
    RM_ASSIGN(const Bill sum, bill({.day = invoice.by_day, .link = true}, terms.carrier));
    terms.maps = findings.maps;
    terms.members = findings.members;
    terms.unknown = unknown_by_line(findings.unknown, ledger->map().network, period);
    return compare(invoice, sum, ledger->map().network, terms);
  }

  static std::string times(int count, std::string_view row) {
    std::string rows;
    for (int at = 0; at < count; ++at) rows += row;
    return rows;
  }
};

TEST_F(InvoiceTest, AnHonestOneFromASpreadsheetPasses) {
  const auto result = check(
      "\xef\xbb\xbfOak Ltd, January;;;\r\n\r\nFrom;To;GB;Dollars\r\neast;oak-1;60,5;0,61\r\n"
      "east;oak-1;40,5;0,41\r\nTotal;;101;1,02\r\n");
  ASSERT_TRUE(result) << fault_of(result);
  EXPECT_EQ(result->disputed_lines, 0) << result->csv;
  EXPECT_NEAR(result->invoiced_dollars, 1.02, 1e-9);
  EXPECT_EQ(result->rejected.bytes, 2 * kGb);
}

TEST_F(InvoiceTest, TitlesAndTotalsChangeNothing) {
  const std::string plain = "from,to,gb\neast,oak-1,100\nelm-1,west,20\n";
  for (const std::string& form : {
           "Oak invoice 4711\nFrom,2027-01-01,To,2027-01-31\n\n" + plain,
           "Invoice,4711\nCustomer,Harrowgate\nFrom:,Oak Ltd,To:,Harrowgate\n" + plain,
           "From,2027-01-01,To,2027-01-31,Currency,USD\n" + plain,
           plain + "Grand Total,,120\n",
           plain + ",Total,120\n",
           plain + "Grand Total,all links,120\n",
           std::string("line,from,to,gb\n1,east,oak-1,100\n2,elm-1,west,20\nTotal,,,120\n"),
           std::string("from,to,gb\neast,oak-1,100\nelm-1,west,20\n,,120\n"),
       }) {
    const auto result = check(form);
    ASSERT_TRUE(result) << form << fault_of(result);
    EXPECT_EQ(result->csv, check(plain)->csv) << form;
  }
}

TEST_F(InvoiceTest, AnInvoiceIsTooHighOnlyAboveTheLedgerAndWhatUnknownTimeCouldAdd) {
  // In an hour the link carries 45 GB.
  stops[kEast][0] -= TimeSpan(day - 1h, day);
  const auto row = [&](const char* cells) { return check(fmt::format("from,to,gb,dollars\n{}\n", cells)).value(); };
  EXPECT_THAT(row("east,oak-1,100,1.00").csv, HasSubstr(",ok,"));
  const InvoiceComparison within = row("east,oak-1,145,1.45");
  EXPECT_THAT(within.csv, HasSubstr(",not_known,"));
  EXPECT_EQ(std::tuple(within.disputed_lines, within.unknown_lines, within.over_billed_dollars), std::tuple(0, 1, 0));
  EXPECT_THAT(row("east,oak-1,145,1.60").csv, HasSubstr(",price_too_high,"));
  const InvoiceComparison above = row("east,oak-1,150,1.50");
  EXPECT_THAT(above.csv, HasSubstr(",too_many_bytes,"));
  EXPECT_NEAR(above.over_billed_dollars, 0.05, 0.001);
  EXPECT_THAT(check("day,from,to,gb\n2027-01-30,east,oak-1,40\n2027-01-31,east,oak-1,140\n")->csv,
              AllOf(HasSubstr("30,east,oak-1,not_known"), HasSubstr("31,east,oak-1,too_many_bytes")));
}

TEST_F(InvoiceTest, AGapThatFailsNoBillStillWidensTheBound) {
  // Four minutes before the first start, in which the link carries 3 GB.
  stops[kEast][0] -= TimeSpan(day - 4min, day);
  EXPECT_THAT(check("from,to,gb\neast,oak-1,105.00\n")->csv, HasSubstr(",not_known,"));
  EXPECT_THAT(findings.lacks, ::testing::IsEmpty());
  EXPECT_THAT(check("from,to,gb\neast,oak-1,105.10\n")->csv, HasSubstr(",too_many_bytes,"));
}

TEST_F(InvoiceTest, LinesThatUnknownTimeExplainsAreNotTakenForRoundedUp) {
  stops.clear();
  const InvoiceComparison result =
      check(
          "day,from,to,gb\n2027-01-28,east,oak-1,900\n2027-01-29,east,oak-1,900\n2027-01-30,east,oak-1,900\n"
          "2027-01-28,elm-1,west,900\n2027-01-29,elm-1,west,900\n2027-01-30,elm-1,west,900\n")
          .value();
  EXPECT_EQ(std::tuple(result.disputed_lines, result.unknown_lines), std::tuple(0, 6)) << result.csv;
}

TEST_F(InvoiceTest, KnowsTheCurrenciesOfIso4217ByCodeNameAndSign) {
  const auto under = [&](const std::string& title) {
    return fault_of(check(title + "\nfrom,to,gb,dollars\neast,oak-1,100,1.00\n"));
  };
  for (const char* title : {"Currency: TRY",
                            "Currency,try",
                            "Currency: COP",
                            "Amounts in RUB",
                            "amounts in rub",
                            "AMOUNTS IN RON NET",
                            "Invoice 7 (ALL)",
                            "Invoice for January,MAD",
                            "Invoice in kzt",
                            "XOF invoice",
                            "Swiss franc",
                            "Turkish lira",
                            "Payable in roubles",
                            "Prices in Korean won",
                            "Brazilian real invoice",
                            "Jamaican dollars",
                            "Namibian dollar",
                            "Amounts in Peruvian soles",
                            "Prices in \u20b4",
                            "Prices in \u0e3f",
                            "Prices in z\u0142"})
    EXPECT_THAT(under(title), HasSubstr("but prices are in US dollars")) << title;
  for (const char* title : {"ALL AMOUNTS IN USD", "All amounts in US dollars", "Top links in all regions", "Total sum",
                            "Attention of Ron and Mark", "Metered in real time", "Questions? Try our portal"})
    EXPECT_EQ(under(title), "no error") << title;
  EXPECT_THAT(fault_of(check("from,to,gb,dollars,Devise\neast,oak-1,100,1.00,TRY\n")), HasSubstr("says 'TRY'"));
}

TEST_F(InvoiceTest, RefusesAnotherCurrencyWhereverItIsNamed) {
  const std::string rows = "from,to,gb,dollars\neast,oak-1,100,1.00\n";
  for (const std::string& form : {"All amounts in EUR\n" + rows, "Currency,gbp\r\n\r\n" + rows,
                                  "Prices in \u20ac\n" + rows, "Invoice (Canadian dollars)\n" + rows, "In HK$\n" + rows,
                                  rows + "Total EUR,,,1.00\n", rows + "Payable in Swiss francs,,,\n"})
    EXPECT_THAT(fault_of(check(form)), HasSubstr("but prices are in US dollars")) << form;
  EXPECT_THAT(fault_of(check("from,to,gb,dollars,Devise\neast,oak-1,100,1.00,EUR\n")), HasSubstr("says 'EUR'"));
  const std::string both = "from,to,gb,Amount (EUR),Amount (US$)\neast,oak-1,100,0.90,1.00\n";
  EXPECT_THAT(fault_of(check(both, {{{"Amount (EUR)", "dollars"}, {"Amount (US$)", "#"}}})), HasSubstr("says 'EUR'"));
  EXPECT_EQ(fault_of(check(both, {{{"Amount (EUR)", "#"}, {"Amount (US$)", "dollars"}}})), "no error");
  EXPECT_EQ(fault_of(check("Euro Fibre Ltd\nfrom,to,gb,dollars,currency\neast,oak-1,100,1.00,USD\n")), "no error");
  EXPECT_EQ(fault_of(check("All amounts in EUR\nfrom,to,gb\neast,oak-1,100\n")), "no error");
}

TEST_F(InvoiceTest, AsksForACurrencyThatItIsNotTold) {
  const std::string rows = "from,to,gb,Amount\neast,oak-1,100,1.00\n";
  InvoiceFormat format{{{"Amount", "dollars"}}};
  for (const char* title : {"", "Belopp i kr\n", "Summa i kr (1 USD = 10 kr)\n", "Amounts in $\n", "Currency: Ft\n"})
    EXPECT_THAT(fault_of(check(title + rows, format)), HasSubstr("--currency USD")) << title;
  for (const char* title : {"All amounts in US dollars\n", "Currency:,USD\n", "Currency,USD\n", "Prices are in US$\n"})
    EXPECT_EQ(fault_of(check(title + rows, format)), "no error") << title;
  EXPECT_THAT(fault_of(check("Amounts in Rs.\nfrom,to,gb,dollars\neast,oak-1,100,85\n")), HasSubstr("says 'Rs.'"));
  EXPECT_THAT(
      fault_of(check("Prices in USD\nfrom,to,gb,Amount (kr)\neast,oak-1,100,10\n", {{{"Amount (kr)", "dollars"}}})),
      HasSubstr("--currency USD"));
  for (const std::string title : {"Amounts in brackets are credits", "Prices in effect from 1 January"})
    EXPECT_EQ(fault_of(check(title + "\nfrom,to,gb,dollars\neast,oak-1,100,1.00\n")), "no error") << title;
  format.is_in_dollars = true;
  EXPECT_EQ(fault_of(check("Euro Fibre Ltd\n" + rows, format)), "no error");
}

TEST_F(InvoiceTest, WhatAChargeIsForSaysNothingOfItsCurrency) {
  EXPECT_EQ(fault_of(check("from,to,gb,dollars,description\neast,oak-1,100,1.00,LON-MAD\n,,,5,Port at Sterling VA\n")),
            "no error");
}

TEST_F(InvoiceTest, NoGapOrAllowanceExcusesAnotherCarriersLink) {
  stops.clear();
  const std::string rows = "from,to,gb\neast,oak-1,100\nelm-1,west,20\neast,fir-1,0.001\n";
  const InvoiceComparison oaks = check(rows, {}, {.allowance_bytes = 4e6, .carrier = "oak"}).value();
  EXPECT_THAT(oaks.csv,
              AllOf(HasSubstr("oak-1,ok,"), HasSubstr("west,other_carrier,"), HasSubstr("fir-1,other_carrier,")));
  EXPECT_NEAR(oaks.over_billed_dollars, 0.20001, 1e-9);
  EXPECT_EQ(check(rows).value().dollars_by_carrier.size(), 3);
  EXPECT_THAT(check(rows).value().csv, HasSubstr("owed only to elm"));
  EXPECT_THAT(check("from,to,gb\neast,oak-1,100\noak-1,west,0\n").value().dollars_by_carrier, ::testing::IsEmpty());
}

TEST_F(InvoiceTest, AnIdleLinkHasThePriceOfItsPeriodThoughItIsGoneOrCheaperNow) {
  network::Map later = map(2, 0.001);
  std::vector<network::Link> links = later.network.links();
  std::erase_if(links, [](const network::Link& link) { return link.from == kFir; });
  later.network = network::Network(later.network.nodes(), links, later.network.sessions());
  later.signed_at = day + std::chrono::days(2);
  publish(later);
  const std::string rows = "from,to,bytes,dollars\nfir-1,west,3000000,0.000030\neast,fir-1,3000000,0.000030\n";
  EXPECT_EQ(check(rows, {}, {.allowance_bytes = 4e6}).value().disputed_lines, 0);
}

TEST_F(InvoiceTest, NoChargeIsTakenForATitle) {
  EXPECT_THAT(fault_of(check("east,oak-1,9999\nfrom,to,gb\nelm-1,west,20\n")), HasSubstr("line 1: this row"));
  EXPECT_THAT(fault_of(check("Fee,,,$50\nfrom,to,gb,dollars\nelm-1,west,20,0.2\n")), HasSubstr("line 1: this row"));
}

TEST_F(InvoiceTest, NoChargeWithACellTooManyIsTakenForATitle) {
  EXPECT_THAT(fault_of(check("east,oak-1,9999,see note\nfrom,to,gb\nelm-1,west,20\n")), HasSubstr("line 1: this row"));
}

TEST_F(InvoiceTest, ReadsLabelsUnderTheLineNumbers) {
  const std::string rows = "line,from,to,gb,dollars\n1,east,oak-1,100,1.00\n2,elm-1,west,20,0.20\n";
  EXPECT_NEAR(check(rows + "Subtotal,,,,1.20\nVAT,,,,0.30\nTotal,,,,1.50\n").value().invoiced_dollars, 1.5, 1e-9);
  EXPECT_NEAR(check(rows + "Peak surcharge 100%,,,,1.20\n").value().invoiced_dollars, 2.4, 1e-9);
}

TEST_F(InvoiceTest, TellsAChargeThatIsDueFromTheAmountDue) {
  const auto invoiced = [&](const char* label) {
    return check(fmt::format("from,to,gb,dollars\neast,oak-1,100,1.00\n{},,,1.00\n", label)).value().invoiced_dollars;
  };
  for (const char* fee : {"Port rent due", "Lump sum"}) EXPECT_NEAR(invoiced(fee), 2, 1e-9) << fee;
  for (const char* total : {"Sum", "Sum of links", "Amount due", "Balance now due by 1 March"})
    EXPECT_NEAR(invoiced(total), 1, 1e-9) << total;
}

TEST_F(InvoiceTest, DropsNoChargeThatIsCalledATotal) {
  const std::string rows = "from,to,gb,dollars\neast,oak-1,100,1.00\n";
  for (const char* row : {"Total port rent,,,0.40\n", "Total rebate,,,-0.40\n", "Total burst,,40,\n"})
    EXPECT_THAT(fault_of(check(rows + row)), AllOf(HasSubstr("line 3"), HasSubstr("is no sum of rows"))) << row;
}

TEST_F(InvoiceTest, ASummaryMayRepeatTheTrafficAlone) {
  const auto result = check(
      "from,to,gb,dollars\neast,oak-1,100,1.00\nVAT,,,0.20\nTotal other,,,0.00\nTotal excl. "
      "VAT,,,1.00\nTotal,,,1.20\n");
  ASSERT_TRUE(result) << fault_of(result);
  EXPECT_NEAR(result->invoiced_dollars, 1.2, 1e-9);
}

TEST_F(InvoiceTest, ASpreadsheetMayShortenATotalOfBytes) {
  const std::string rows = "from,to,bytes,dollars\neast,oak-1,99999999999,1.00\nelm-1,west,19998765432,0.20\n";
  for (const char* total : {"Total,,1.19999E+11,1.20\n", ",,1.19999E+11,1.20\n", "Total,,1.20E+11,1.20\n"})
    EXPECT_EQ(check(rows + total).value().csv, check(rows).value().csv) << total;
  for (const char* total : {"Total,,1.20001E+11,1.20\n", "Total,,2E+11,1.20\n"})
    EXPECT_THAT(check(rows + total).value().csv, HasSubstr("false_total")) << total;
}

TEST_F(InvoiceTest, EachMemberOfAGroupHasKeepalivesOfItsOwn) {
  const auto disputed = [&](const char* link) {
    return check(fmt::format("from,to,bytes\n{},15000000\n", link), {}, {.allowance_bytes = 4e6})
        .value()
        .disputed_lines;
  };
  EXPECT_EQ(disputed("east,fir-1"), 1);
  for (const uint32_t member : {1, 2, 3})
    post(kEast, {day, 10 + member, {}, {10 + member, 1, day, member, node::PageEnd::kClosed, day}, 1});
  EXPECT_EQ(disputed("east,fir-1"), 0);
  EXPECT_EQ(disputed("fir-1,west"), 1);
}

TEST_F(InvoiceTest, ACreditOnALinkWithAQuantityOfZeroExcusesNoOtherRow) {
  const std::string rows = "from,to,gb,dollars\neast,oak-1,100,1.40\neast,oak-1,";
  EXPECT_EQ(check(rows + "0,-0.40\n").value().csv, check(rows + ",-0.40\n").value().csv);
}

TEST_F(InvoiceTest, TheQuantityOfACreditIsNoMoreTraffic) {
  const std::string rows = "from,to,gb,dollars\neast,oak-1,100,1.00\neast,oak-1,";
  for (const char* total : {"", "Total,,140,0.60\n", "Total,,100,0.60\n", ",,140,0.60\n"})
    EXPECT_EQ(check(rows + "40,-0.40\n" + total).value().csv, check(rows + ",-0.40\n").value().csv) << total;
}

TEST_F(InvoiceTest, ASubtotalMayBearTheNameOfItsRows) {
  const std::string first = "from,to,gb,dollars\ncredit-nord,oak-1,100,1.00\n";
  const std::string second = "elm-1,west,20,0.20\n";
  for (const char* form : {"{} Sum", "{} Total", "Total for {}"}) {
    const auto label = [&](const char* name) { return fmt::format(fmt::runtime(form), name); };
    const auto result = check(fmt::format("{}{},,100,1.00\n{}{},,20,0.20\nGrand Sum,,120,1.20\n", first,
                                          label("credit-nord"), second, label("elm-1")));
    EXPECT_EQ(result ? result->csv : fault_of(result), check(first + second).value().csv) << form;
  }
  EXPECT_NEAR(check(first + "credit-nord Total surcharge,,,1.00\n").value().invoiced_dollars, 2, 1e-9);
  EXPECT_THAT(fault_of(check(first + "oak-1 Sum,,,0.40\n")), HasSubstr("is no sum of rows"));
}

TEST_F(InvoiceTest, ALinksOwnSubtotalIsNoMoreTraffic) {
  const std::string rows = "from,to,gb,dollars,description\neast,oak-1,60,0.60,peak\neast,oak-1,40,0.40,off-peak\n";
  for (const char* total : {"east,oak-1 Total,100,1.00,\n", "east,oak-1,100,1.00,Subtotal\n"})
    EXPECT_EQ(check(rows + total + "Grand Total,,100,1.00,\n").value().csv, check(rows).value().csv) << total;
  EXPECT_NEAR(check(rows + "east,oak-1,90,0.90,Subtotal\n").value().invoiced_dollars, 1.9, 1e-9);
  const std::string half = "east,oak-1,50,0.50,Daily total\n";
  EXPECT_NEAR(check("from,to,gb,dollars,description\n" + half + half).value().invoiced_dollars, 1, 1e-9);
}

TEST_F(InvoiceTest, ALinksSubtotalOverSeveralDaysIsNoMoreTraffic) {
  const std::string first = "day,from,to,gb,dollars,description\n2027-01-30,east,oak-1,0.001,0.01,\n";
  const std::string second = "2027-01-31,east,oak-1,100,1.00,\n";
  const std::string totals = "2027-01-31,east,oak-1,100,1.00,Subtotal\n,east,oak-1,100.001,1.01,Total\n";
  const auto result = check(first + second + totals);
  EXPECT_EQ(result ? result->csv : fault_of(result), check(first + second).value().csv);
}

TEST_F(InvoiceTest, ALinksSubtotalUnderAnotherLabelIsNoMoreTraffic) {
  const std::string rows = "line,from,to,gb,dollars,description\n1,east,oak-1,60,0.60,\n2,east,oak-1,40,0.40,\n";
  for (const char* row :
       {"Subtotal,east,oak-1,100,1.00,\n", ",east,oak-1 Sum,100,1.00,\n", ",east Total,oak-1,100,1.00,\n",
        ",east,oak-1,,1.00,Subtotal\n", ",east,oak-1,100,1.00,Sum\n", ",east,oak-1,100,1.00,Total USD\n",
        ",east,oak-1,100,1.00,Subtotal:\n", ",east,oak-1,100,1.00,Link total\n"}) {
    const auto result = check(rows + row);
    EXPECT_EQ(result ? result->csv : fault_of(result), check(rows).value().csv) << row;
  }
}

TEST_F(InvoiceTest, ASubtotalOfRowsBeforeTheyWereRoundedIsNoMoreTraffic) {
  const std::string rows = "from,to,gb,dollars,description\n" + times(40, "east,oak-1,2.4,0.02,\n");
  EXPECT_EQ(check(rows + "east,oak-1,96,0.96,Subtotal\n").value().csv, check(rows).value().csv);
}

TEST_F(InvoiceTest, ASubtotalNeedNotHaveTheCreditAboveIt) {
  const std::string head = "from,to,gb,dollars\n";
  const std::string first = "east,oak-1,100,\nSubtotal,,100,1.00\n";
  const std::string second = "elm-1,west,20,\nSubtotal,,20,0.20\n";
  const std::string credit = "Credit,,,-0.50\n";
  const std::string total = "Total,,,0.70\n";
  EXPECT_EQ(check(head + first + credit + second + total).value().disputed_lines, 0);
  EXPECT_EQ(check(head + credit + first + second + total).value().disputed_lines, 0);
}

TEST_F(InvoiceTest, SubtotalsThatAreTooHighTogetherNeedNoQuantityAndNoFeeHidesThem) {
  for (const char* rows : {"east,oak-1,100,\nSubtotal,,,1.20\nelm-1,west,20,\nSubtotal,,,1.20\n",
                           "Port fee,,,50\neast,oak-1,100,\nSubtotal,,100,1.20\nelm-1,west,20,\nSubtotal,,20,1.20\n"}) {
    EXPECT_THAT(check(std::string("from,to,gb,dollars\n") + rows).value().csv, HasSubstr("false_total")) << rows;
  }
}

TEST_F(InvoiceTest, AnAmountDueIsNoDaysSubtotalThoughItIsDated) {
  const auto result = check(
      "day,from,to,gb,dollars\n,Credit,,,-0.50\n,Subtotal,,,-0.50\n2027-01-31,east,oak-1,100,1.00\n"
      "2027-01-31,Amount due,,100,1.00\n");
  EXPECT_THAT(result.value().csv, HasSubstr("false_total"));
}

TEST_F(InvoiceTest, ATotalOfAnotherChargeOrDayCountsAsACharge) {
  const std::string rows = "day,from,to,gb,dollars,description\n2027-01-31,east,oak-1,100,1.00,\n";
  for (const char* row : {"2027-01-31,east,oak-1,,1.00,Port fee total\n",
                          "2027-01-31,east,oak-1,100,1.00,Surcharge total\n", "2027-01-30,east,oak-1,100,1.00,Total\n"})
    EXPECT_NEAR(check(rows + row).value().invoiced_dollars, 2, 1e-9) << row;
}

TEST_F(InvoiceTest, ACreditBelowASubtotalIsNoPartOfIt) {
  const std::string rows = "from,to,gb,dollars\neast,oak-1,100,\nSubtotal,,,1.00\nCredit,,,-0.50\n";
  EXPECT_EQ(check(rows + "Total,,,0.50\n").value().disputed_lines, 0);
  EXPECT_NEAR(check(rows + "Total,,,1.00\n").value().over_billed_dollars, 0.5, 1e-9);
}

TEST_F(InvoiceTest, WhatIsDueLeavesOutNoCredit) {
  const std::string head = "from,to,gb,dollars\n";
  const std::string link = "east,oak-1,100,1.00\n";
  const std::string credit = "Credit,,,-0.50\nSubtotal,,,-0.50\n";
  EXPECT_NEAR(check(head + credit + link + "Amount due,,,1.00\n").value().over_billed_dollars, 0.5, 1e-9);
  EXPECT_THAT(fault_of(check(head + link + credit + "Total to pay,,,1.00\n")), HasSubstr("above the sum of all rows"));
  for (const char* end : {"Subtotal,,,1.00\n", "east Total,,,1.00\n", "Total to pay,,,0.50\nTotal traffic,,,1.00\n"})
    EXPECT_EQ(check(fmt::format("{}{}{}{}", head, credit, link, end)).value().disputed_lines, 0) << end;
}

TEST_F(InvoiceTest, WhereverThatStands) {
  const std::string head = "from,to,gb,dollars\n";
  const std::string rows = "Credit,,,-0.50\neast,oak-1,100,1.00\n";
  EXPECT_EQ(check(head + "Amount due,,,0.50\n" + rows + "Total traffic,,100,1.00\n").value().disputed_lines, 0);
  for (const char* end : {"Total GB,,100,\n", "VAT,,,0.00\n", "Total refunds,,,-0.50\n"}) {
    EXPECT_THAT(fault_of(check(fmt::format("{}{}Total to pay,,,1.00\n{}", head, rows, end))),
                HasSubstr("above the sum"))
        << end;
  }
  EXPECT_THAT(check(head + "east,oak-1,100,1.00\nAmount due,,,0.90\nCredit,,,-0.50\n").value().csv,
              HasSubstr("false_total"));
}

TEST_F(InvoiceTest, AGrandTotalIsNoFurtherSection) {
  const std::string rows = "from,to,gb,dollars\neast,oak-1,100,\nSubtotal,,100,1.00\n";
  for (const char* end : {"Energy surcharge,,100,0.10\nTotal,,100,1.10\n", "Port fee,,0,0.10\nAmount due,,0,1.10\n"})
    EXPECT_NEAR(check(rows + end).value().invoiced_dollars, 1.1, 1e-9) << end;
}

TEST_F(InvoiceTest, DollarsInSubtotalsAloneAreAddedUp) {
  const auto with = [&](const char* first, const char* second) {
    return check(fmt::format("from,to,gb,dollars\neast,oak-1,100,\nSubtotal,,100,{}\nelm-1,west,20,\nSubtotal,,20,{}\n",
                             first, second))
        .value()
        .over_billed_dollars;
  };
  EXPECT_EQ(with("1.00", "0.20"), 0);
  EXPECT_NEAR(with("1.10", "1.10"), 1, 1e-9);
}

TEST_F(InvoiceTest, NoTotalIsBilledAgain) {
  const std::string rows = "from,to,gb,dollars\neast,oak-1,100,1.00\n";
  for (const char* label : {"Total with VAT", "Total (plus tax)", "Total charges and fees", "Total net of credits"})
    EXPECT_NEAR(check(fmt::format("{}VAT,,,0.20\n{},,,1.20\n", rows, label)).value().invoiced_dollars, 1.2, 1e-9)
        << label;
  const std::string fees = rows + "Port fee,,,100\nCross connect,,,50\nTotal fees,,,150\nAmount due,,,151\n";
  EXPECT_NEAR(check(fees).value().invoiced_dollars, 151, 1e-9);
  EXPECT_NEAR(check(rows + "Subtotal,,,101\nTotal,,,101\nAmount due,,,101\n").value().over_billed_dollars, 100, 1e-9);
  EXPECT_NEAR(check(rows + "Outage credit,,,-0.40\nTotal,,,1.00\n").value().over_billed_dollars, 0.4, 1e-9);
  EXPECT_THAT(fault_of(check(rows + "Total port rent,,,50\n")), HasSubstr("is no sum of rows"));
}

TEST_F(InvoiceTest, DollarsInTheTotalAloneAreHeldToTheLedgersPrices) {
  const std::string rows = "from,to,gb,dollars\neast,oak-1,100,\nelm-1,west,20,\n";
  EXPECT_EQ(check(rows + "Total,,120,1.20\n").value().disputed_lines, 0);
  EXPECT_NEAR(check(rows + "Total,,120,5.20\n").value().over_billed_dollars, 4, 1e-9);
  const std::string idle = "from,to,gb,dollars\nfir-1,west,0,\neast,fir-1,0,\neast,elm-1,0,\noak-1,west,0,\n";
  EXPECT_THAT(check(idle + "Total,,0,0.02\n").value().csv, HasSubstr("false_total"));
}

TEST_F(InvoiceTest, NoBareFigureIsLeftOut) {
  EXPECT_THAT(fault_of(check("from,to,gb,dollars,NRC\neast,oak-1,100,1.00,900.00\n")), HasSubstr("NRC"));
  EXPECT_THAT(fault_of(check("from,to,gb,price_per_gb\neast,oak-1,100,0.01\nPort fee,,,500\n")),
              HasSubstr("line 3: there is a price but no quantity"));
}

TEST_F(InvoiceTest, ExposesEachKindOfOverBilling) {
  const InvoiceComparison result =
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

TEST_F(InvoiceTest, ManyRowsEarnNoMoreSlackThanOne) {
  EXPECT_THAT(check("from,to,gb\n" + times(200, "east,oak-1,1\n"))->csv, HasSubstr("too_many_bytes"));
  EXPECT_THAT(check("from,to,gb,dollars\n" + times(1000, "east,oak-1,0,0.01\n"))->csv, HasSubstr("price_too_high"));
  EXPECT_THAT(check("from,to,gb,dollars\n" + times(200, "east,oak-1,0.5,0.01\n"))->csv, HasSubstr("price_too_high"));
  EXPECT_EQ(check("from,to,gb,dollars\n" + times(25, "east,oak-1,4,0.04\n"))->disputed_lines, 0);
}

TEST_F(InvoiceTest, ManyLinesCannotAllBeRoundedUp) {
  std::string csv = "day,from,to,gb,dollars\n2027-01-28,fir-1,west,0,0.01\n";
  EXPECT_EQ(check(csv)->disputed_lines, 0);
  for (const char* row : {"2027-01-29,fir-1,west,0,0.01\n", "2027-01-29,east,fir-1,0,0.01\n"}) csv += row;
  EXPECT_THAT(check(csv)->csv, HasSubstr("rounded_up"));
}

TEST_F(InvoiceTest, ChecksTotalsAndShowsFeesAndCredits) {
  const std::string rows =
      "from,to,gb,dollars\neast,oak-1,100,1.00\nSubtotal,,100,1.00\nelm-1,west,20,0.20\nelm-1,Subtotal,,0.20\n";
  EXPECT_EQ(check(rows + "Thank you,,,\nTotal due,,120,1.20\n")->disputed_lines, 0);
  EXPECT_NEAR(check(rows + "Total,,120,901.20\n")->over_billed_dollars, 900, 1e-9);
  EXPECT_THAT(check("from,to,gb\neast,oak-1,100\nTotal,,5000\n")->csv, HasSubstr("false_total"));
  EXPECT_NEAR(check(rows + "Total surcharge,,,1.20\n")->over_billed_dollars, 1.2, 1e-9);

  const std::string extras = rows + "Port fee,,,50\nOutage credit,,,(5.00)\nTotal,,,46.20\n";
  const InvoiceComparison result = check(extras).value();
  EXPECT_THAT(result.csv, AllOf(HasSubstr(",fee,"), HasSubstr("line 6: Port fee"), HasSubstr(",credit,")));
  EXPECT_NEAR(result.invoiced_dollars, 46.2, 1e-9);
  EXPECT_NEAR(result.over_billed_dollars, 50, 1e-9);
  EXPECT_EQ(check(extras, {}, {.agreed_fees = 50})->disputed_lines, 0);
}

TEST_F(InvoiceTest, DropsNoColumnThatCouldChangeTheAnswer) {
  for (const char* header : {"Amount", "Amount (USD)", "Cost", "Line total", "$", "dolars"}) {
    EXPECT_THAT(fault_of(check(fmt::format("from,to,gb,{}\neast,oak-1,1,9999.99\n", header))), HasSubstr(header));
  }
  EXPECT_THAT(fault_of(check("from,to,gb,Betrag\neast,oak-1,1,9999.99\n")), HasSubstr("Betrag"));
  EXPECT_THAT(fault_of(check("from,to,gb,dollars,Surcharge\neast,oak-1,1,0.01,900\n")), HasSubstr("Surcharge"));
  EXPECT_THAT(fault_of(check("from,to,gb,Unit\neast,oak-1,1,TB\n")), HasSubstr("Unit"));
  EXPECT_THAT(fault_of(check("from,to,gb,bytes\neast,oak-1,5000,1000\n")), HasSubstr("gb is 5000 but bytes is 1000"));
  EXPECT_THAT(fault_of(check("from,to,gb,dollars,currency\neast,oak-1,1,0.01,EUR\n")), HasSubstr("currency is 'EUR'"));
  EXPECT_THAT(check("from,to,gb,Price per GB\neast,oak-1,100,0.03\n")->csv, HasSubstr("price_too_high"));
}

TEST_F(InvoiceTest, ReadsACarriersOwnNamesThroughAMapping) {
  const std::string csv = "Date,A end,B end,Usage,Amount (USD),Rate code\n31-Jan-27,east,oak-1,100.0,\"$2,500.00\",7\n";
  InvoiceFormat format{
      {{"date", "day"}, {"A end", "from"}, {"B end", "to"}, {"Usage", "gb"}, {"Amount (USD)", "dollars"}}};
  EXPECT_THAT(fault_of(check(csv, format)), HasSubstr("'Rate code' is not read"));
  format.renamed.emplace_back("Rate code", "#");
  EXPECT_NEAR(check(csv, format).value().over_billed_dollars, 2499, 1e-9);
  format.renamed.emplace_back("Tax", "#");
  EXPECT_THAT(fault_of(check(csv, format)), HasSubstr("no column named 'Tax'"));
}

TEST_F(InvoiceTest, ReadsDaysAsSpreadsheetsWriteThem) {
  const auto on = [&](std::string_view cell, DateOrder order = DateOrder::kUnknown) {
    return check(fmt::format("day;from;to;gb\n{};east;oak-1;100\n", cell), {.dates = order});
  };
  for (const char* cell :
       {"2027-01-31", "2027/1/31", "31/01/2027", "1/31/2027", "31.01.27", "31-Jan-2027", "January 31, 2027", "46418",
        "20270131", "2027-01-31 00:00:00", "2027-01-31T00:00:00Z", "1/31/27 0:00"}) {
    const auto result = on(cell);
    ASSERT_TRUE(result) << fault_of(result);
    EXPECT_THAT(result->csv, HasSubstr("2027-01-31,east,oak-1,ok")) << cell;
  }
  period.first = std::chrono::year(2027) / 1 / 1;
  period.last = std::chrono::year(2027) / 2 / 28;
  EXPECT_THAT(fault_of(on("01/02/2027")), HasSubstr("line 2: day is '01/02/2027', which reads two ways"));
  EXPECT_THAT(on("01/02/2027", DateOrder::kMonthFirst)->csv, HasSubstr("2027-01-02"));
}

TEST_F(InvoiceTest, AllowsForPacketHeadersOnlyWhereTheCarrierCountsThem) {
  node::LedgerPage counts = page();
  counts.id = 2;
  counts.lines = {{{kFir, kWest, 0.01, "fir"}, {100 * kGb, 0, 104 * kGb}}};
  post(kEast, counts);
  EXPECT_EQ(check("from,to,gb\nfir-1,west,104.5\n")->disputed_lines, 0);
  EXPECT_EQ(check("from,to,gb\nfir-1,west,104.5\n", {}, {.meters_ip = false})->disputed_lines, 1);
}

TEST_F(InvoiceTest, TwoPricesAreWeighedByTheBytesThatTheCarrierMeters) {
  publish(2, 0.03);
  for (const uint64_t version : {1, 2}) {
    node::LedgerPage counts = page();
    counts.id = 1 + version;
    counts.map_version = version;
    counts.lines = {{{kFir, kWest}, {100 * kGb, 0, (version == 1 ? 200 : 100) * kGb}},
                    {{kEast, kFir}, {100 * kGb, 0, (version == 1 ? 100 : 200) * kGb}}};
    post(kEast, counts);
  }
  const std::string header = "from,to,gb,dollars\n";
  EXPECT_EQ(check(header + "fir-1,west,300,5.00\neast,fir-1,300,7.00\n")->disputed_lines, 0);
  EXPECT_THAT(check(header + "fir-1,west,300,5.90\n")->csv, HasSubstr("price_too_high"));
  EXPECT_EQ(check(header + "fir-1,west,200,4.00\neast,fir-1,200,4.00\n", {}, {.meters_ip = false})->disputed_lines, 0);
}

TEST_F(InvoiceTest, ALineThatPassesAtOnlyOneOfTwoPricesIsUnverified) {
  post(kEast, {day, 2, {{{kFir, kWest, 0, "fir"}, {100 * kGb}}, {{kEast, kFir, 5, "fir"}, {100 * kGb}}}});
  const InvoiceComparison result = check("from,to,gb,dollars\nfir-1,west,100,1.00\neast,fir-1,100,500\n").value();
  EXPECT_THAT(result.csv, AllOf(HasSubstr("fir-1,west,price_unverified"), HasSubstr("east,fir-1,price_unverified")));
  EXPECT_NEAR(result.over_billed_dollars, 1, 1e-9)
      << "what is above the ledger: $1 on the first line, none on the second";
}

TEST_F(InvoiceTest, TodaysPriceClearsNoTrafficThatWentUnderAnUnknownMap) {
  post(kEast, {day, 2, {{{kFir, kWest, 0.01, "fir"}, {100 * kGb}}}});
  publish(2, 0.03);
  const InvoiceComparison result = check("from,to,gb,dollars\nfir-1,west,100,3.00\n").value();
  EXPECT_THAT(result.csv, HasSubstr("fir-1,west,price_unverified"));
  EXPECT_NEAR(result.over_billed_dollars, 2, 1e-9);
  EXPECT_EQ(check("from,to,gb,dollars\nfir-1,west,100,1.00\n")->disputed_lines, 0);
}

TEST_F(InvoiceTest, NamesWhatIsWrong) {
  EXPECT_THAT(fault_of(check("from,to,terabytes\neast,oak-1,1\n")), HasSubstr("gb or bytes"));
  EXPECT_THAT(fault_of(check("day,from,to,gb\nJanuary,east,oak-1,1\n")), HasSubstr("YYYY-MM-DD"));
  EXPECT_THAT(fault_of(check("day,from,to,gb\n2027-02-30,east,oak-1,1\n")), HasSubstr("YYYY-MM-DD"));
  EXPECT_THAT(fault_of(check("day,from,to,gb\n2027-02-01,east,oak-1,1\n")), HasSubstr("outside the period"));
  EXPECT_THAT(fault_of(check("from,to,gb\n")), HasSubstr("no rows"));
  EXPECT_THAT(fault_of(check("from,to,gb\neast,oak-1,1\neast,,1\n")), HasSubstr("line 3: from and to must name"));
}

}  // namespace
}  // namespace relaymesh::admin
