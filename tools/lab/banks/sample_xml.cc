#include "lab/banks/sample_xml.h"

#include <fmt/compile.h>

#include <array>
#include <random>

namespace relaymesh::lab {
namespace {

constexpr std::array kSyllables{"an",  "ber", "ca", "del", "en", "fi",  "gar",  "ho",  "is",  "jo",
                                "kel", "lin", "ma", "ner", "o",  "pe",  "qui",  "ros", "san", "ti",
                                "ul",  "ver", "wa", "ya",  "zo", "ski", "mann", "ez"};
constexpr std::array kEndings{"", "", "", " GmbH", " Ltd", " S.A.", " B.V.", " Holdings"};
constexpr std::array kStreets{"strasse", " Road", " Street", "laan", " Avenue", "weg"};
constexpr std::array kPurposes{"SUPP", "SALA", "TRAD", "INTC", "TAXS", "RENT", "DIVI", "GDDS"};
constexpr std::array kRemarks{"Invoice", "Order", "Contract", "Customer no.", "Salary", "Ref"};

struct Place {
  const char* country;
  const char* town;
  const char* bic;
};
constexpr std::array<Place, 12> kPlaces{{{"DE", "Frankfurt", "ALDRDEFF"},
                                         {"DE", "Hamburg", "BIRKDEHH"},
                                         {"FR", "Paris", "CEDRFRPP"},
                                         {"FR", "Lyon", "DOUGFR2L"},
                                         {"NL", "Amsterdam", "ELMSNL2A"},
                                         {"ES", "Madrid", "FIRSESMM"},
                                         {"IT", "Milano", "GORSITMM"},
                                         {"BE", "Antwerpen", "HAZLBEBB"},
                                         {"AT", "Wien", "IVYBATWW"},
                                         {"IE", "Dublin", "JUNIIE2D"},
                                         {"FI", "Helsinki", "KAURFIHH"},
                                         {"PT", "Lisboa", "LRCHPTPL"}}};

class Author {
 public:
  explicit Author(uint64_t seed) : random_(seed), message_(below(100'000'000)) {}

  void write_header(std::string& text) {
    fmt::format_to(std::back_inserter(text), R"(<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>M{:08}</MsgId>
      <CreDtTm>2026-03-31T16:{:02}:{:02}Z</CreDtTm>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
)",
                   message_, message_ % 60, message_ / 60 % 60);
  }

  void write_transfer(std::string& text) {
    // Drawn in a fixed order, which a call's arguments would not be.
    const std::array draws{random_(), random_(), random_(), random_(), random_()};
    const uint64_t cents = 100 + below(uint64_t{1000} << below(20));
    const std::string debtor = party("Dbtr", kPlaces[message_ % kPlaces.size()]);
    const std::string creditor = party("Cdtr", pick(kPlaces));
    text += fmt::format(FMT_COMPILE(R"(    <CdtTrfTxInf>
      <PmtId>
        <InstrId>M{:08}-{:06}</InstrId>
        <EndToEndId>E2E{:012}</EndToEndId>
        <UETR>{:08x}-{:04x}-4{:03x}-a{:03x}-{:012x}</UETR>
      </PmtId>
      <PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl></PmtTpInf>
      <IntrBkSttlmAmt Ccy="EUR">{}.{:02}</IntrBkSttlmAmt>
      <IntrBkSttlmDt>2026-03-31</IntrBkSttlmDt>
      <ChrgBr>SLEV</ChrgBr>
{}{}      <Purp><Cd>{}</Cd></Purp>
      <RmtInf><Ustrd>{} {}</Ustrd></RmtInf>
    </CdtTrfTxInf>
)"),
                        message_, ++transfers_, draws[0] % 1'000'000'000'000, draws[1] >> 32, draws[1] & 0xffff,
                        draws[1] >> 16 & 0xfff, draws[2] & 0xfff, draws[2] >> 16, cents / 100, cents % 100, debtor,
                        creditor, kPurposes[draws[3] % kPurposes.size()], kRemarks[(draws[3] >> 32) % kRemarks.size()],
                        draws[4] % 100'000'000);
  }

 private:
  uint64_t below(uint64_t bound) { return random_() % bound; }
  template <typename T, size_t N>
  const T& pick(const std::array<T, N>& choices) {
    return choices[below(N)];
  }

  std::string word() {
    std::string word;
    for (uint64_t syllables = 2 + below(2); syllables > 0; --syllables) word += pick(kSyllables);
    word[0] = static_cast<char>(word[0] - 'a' + 'A');
    return word;
  }

  std::string party(std::string_view role, const Place& place) {
    const std::array words{word(), word(), word(), std::string(pick(kEndings)), std::string(pick(kStreets))};
    const std::array numbers{1 + below(200), 10'000 + below(90'000), 2 + below(97), below(10'000'000'000)};
    return fmt::format(FMT_COMPILE(R"(      <{0}>
        <Nm>{1} {2}{3}</Nm>
        <PstlAdr>
          <StrtNm>{4}{5}</StrtNm>
          <BldgNb>{6}</BldgNb>
          <PstCd>{7}</PstCd>
          <TwnNm>{8}</TwnNm>
          <Ctry>{9}</Ctry>
        </PstlAdr>
      </{0}>
      <{0}Acct><Id><IBAN>{9}{10:02}{11:.4}0417{12:010}</IBAN></Id></{0}Acct>
      <{0}Agt><FinInstnId><BICFI>{11}XXX</BICFI></FinInstnId></{0}Agt>
)"),
                       role, words[0], words[1], words[3], words[2], words[4], numbers[0], numbers[1], place.town,
                       place.country, numbers[2], place.bic, numbers[3]);
  }

  std::mt19937_64 random_;
  uint64_t message_;
  uint64_t transfers_ = 0;
};

}  // namespace

std::string sample_xml(uint64_t seed, size_t bytes) {
  Author author(seed);
  std::string text;
  text.reserve(bytes + 2048);
  author.write_header(text);
  while (text.size() < bytes) author.write_transfer(text);
  text.resize(bytes);
  return text;
}

}  // namespace relaymesh::lab
