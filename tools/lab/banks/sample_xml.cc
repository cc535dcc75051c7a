#include "lab/banks/sample_xml.h"

#include <array>

#include "lab/banks/payload.h"

namespace relaymesh::lab {
namespace {

using namespace std::string_view_literals;
using Path = std::initializer_list<std::string_view>;

constexpr std::array kSyllables{"an"sv,  "ber"sv, "ca"sv,  "del"sv, "en"sv,  "fi"sv,  "gar"sv,  "ho"sv,
                                "is"sv,  "jo"sv,  "kel"sv, "lin"sv, "ma"sv,  "ner"sv, "o"sv,    "pe"sv,
                                "qui"sv, "ros"sv, "san"sv, "ti"sv,  "ul"sv,  "ver"sv, "wa"sv,   "ya"sv,
                                "zo"sv,  "ski"sv, "man"sv, "ez"sv,  "dor"sv, "lu"sv,  "bach"sv, "mü"sv};
constexpr std::array kEndings{""sv, ""sv, ""sv, ""sv, " GmbH"sv, " S.A."sv, " B.V."sv, " &amp; Co"sv};
constexpr std::array kStreets{"strasse"sv, " Road"sv, " Street"sv, "laan"sv, " Avenue"sv, "weg"sv, "str."sv};
constexpr std::array kPurposes{"SUPP"sv, "SALA"sv, "TRAD"sv, "INTC"sv, "TAXS"sv, "RENT"sv, "DIVI"sv, "GDDS"sv};
constexpr std::array kRemarks{"Invoice "sv, "Order "sv, "Contract "sv, "Customer no. "sv, "Salary "sv, "Ref/"sv};
/// With the digits of their accounts.
constexpr std::array<std::pair<std::string_view, size_t>, 6> kCountries{
    {{"DE", 20}, {"DE", 20}, {"FR", 25}, {"NL", 16}, {"ES", 22}, {"IT", 25}}};
constexpr std::string_view kDigits = "0123456789";
constexpr std::string_view kHex = "0123456789abcdef";
constexpr std::string_view kCapitals = "ABCDEFGHIJKLMNOPQRSTUVWXYZ";
constexpr std::string_view kBase64 = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
constexpr uint64_t kBanks = 300;
constexpr size_t kMostTransferBytes = 8 * 1024;

/// Writes into room that its user has made. The lab writes gigabytes, twice, beside the gateways that it times.
class Author {
 public:
  Author(uint64_t seed, XmlStyle style) : seed_(seed), style_(style) {}

  /// Stops at the first limit.
  std::string write(size_t transfers, size_t bytes) {
    std::string text(bytes + 2 * kMostTransferBytes, 0);
    out_ = text.data();
    const auto has_room = [&] { return static_cast<size_t>(out_ - text.data()) < bytes; };
    put(R"(<?xml version="1.0" encoding="UTF-8"?>)");
    if (style_ == XmlStyle::kSigned) {
      in({"Messages"}, [&] {
        for (; transfers > 0 && has_room(); --transfers) write_signed();
      });
    } else {
      write_document([&] {
        for (; transfers > 0 && has_room(); --transfers) write_transfer();
      });
    }
    text.resize(std::min<size_t>(out_ - text.data(), bytes));
    return text;
  }

 private:
  uint64_t below(uint64_t bound) { return (noise(seed_, draws_++) >> 32) * bound >> 32; }
  const auto& pick(const auto& choices) { return choices[below(choices.size())]; }
  [[gnu::always_inline]] void put(std::string_view text) { out_ = std::copy_n(text.data(), text.size(), out_); }

  /// The same key gives the same characters.
  void put_drawn(std::string_view alphabet, size_t count, uint64_t key) {
    for (size_t i = 0; i < count; ++i) *out_++ = alphabet[(noise(key, i) >> 32) * alphabet.size() >> 32];
  }
  void put_any(std::string_view alphabet, size_t count) { put_drawn(alphabet, count, noise(seed_, draws_++)); }

  void put_word(std::string_view before = "") {
    put(before);
    char* const first = out_;
    for (uint64_t syllables = 2 + below(3); syllables > 0; --syllables) put(pick(kSyllables));
    *first = static_cast<char>(*first - 'a' + 'A');
  }

  void begin_line() {
    if (style_ != XmlStyle::kIndented) return;
    put("\n");
    out_ = std::fill_n(out_, 2 * depth_, ' ');
  }

  /// Each element of the path holds the next, and the last holds the content. They may have attributes.
  [[gnu::always_inline]] void in(Path path, const auto& content) {
    for (const std::string_view tag : path) {
      begin_line();
      ++depth_;
      for (const std::string_view part : {"<"sv, tag, ">"sv}) put(part);
    }
    has_closed_ = false;
    if constexpr (std::is_invocable_v<decltype(content)>) {
      content();
    } else {
      put(content);
    }
    for (auto tag = std::rbegin(path); tag != std::rend(path); ++tag) {
      --depth_;
      if (std::exchange(has_closed_, true)) begin_line();
      for (const std::string_view part : {"</"sv, tag->substr(0, tag->find(' ')), ">"sv}) put(part);
    }
  }

  void put_time() {
    put("2027-01-09T1");
    for (const std::string_view mark : {":", ":", "."}) {
      put_any(kDigits, 1);
      put(mark);
      put_any(kDigits.substr(0, 6), 1);
    }
    put_any(kDigits, 2);
    put("Z");
  }

  void write_party(std::string_view role, std::string_view account, std::string_view country, size_t digits) {
    const uint64_t form = below(4);
    const auto street = [&] {
      put_word();
      put(pick(kStreets));
    };
    in({role}, [&] {
      in({"Nm"}, [&] {
        put_word();
        put_word(" ");
        put(pick(kEndings));
      });
      if (form == 0) return;
      in({"PstlAdr"}, [&] {
        if (form > 1) {
          in({"StrtNm"}, street);
          in({"BldgNb"}, [&] { put_any(kDigits, 1 + below(3)); });
          in({"PstCd"}, [&] { put_any(kDigits, 5); });
          in({"TwnNm"}, [&] { put_word(); });
        }
        in({"Ctry"}, country);
        if (form > 1) return;
        in({"AdrLine"}, street);
        in({"AdrLine"}, [&] {
          put_any(kDigits, 5);
          put_word(" ");
        });
      });
    });
    in({account, "Id", "IBAN"}, [&] {
      put(country);
      put_any(kDigits, digits);
    });
  }

  void write_agent(std::string_view role, std::string_view country) {
    in({role, "FinInstnId", "BICFI"}, [&] {
      const uint64_t bank = noise(1, below(1 + below(kBanks)));
      put_drawn(kCapitals, 4, bank);
      put(country);
      put_drawn(kCapitals, 2, ~bank);
      put("XXX");
    });
  }

  void write_references() {
    in({"EndToEndId"}, [&] { below(3) == 0 ? put("NOTPROVIDED") : put_any(kHex, 12 + below(21)); });
    in({"TxId"}, [&] {
      put("TX202701090000");
      put_any(kDigits, 6);
    });
    in({"UETR"}, [&] {
      for (const size_t digits : {8, 4, 4, 4}) {
        put_any(kHex, digits);
        put("-");
      }
      put_any(kHex, 12);
    });
  }

  void write_remittance() {
    if (below(7) > 0) {
      return in({"RmtInf", "Ustrd"}, [&] {
        put(pick(kRemarks));
        put_any(kDigits, 5 + below(6));
        for (uint64_t words = below(5); words > 0; --words) put_word(" ");
      });
    }
    in({"RmtInf", "Strd", "CdtrRefInf"}, [&] {
      in({"Tp", "CdOrPrtry", "Cd"}, "SCOR");
      in({"Ref"}, [&] {
        put("RF");
        put_any(kDigits, 10 + below(11));
      });
    });
  }

  void write_transfer() {
    in({"CdtTrfTxInf"}, [&] {
      in({"PmtId"}, [&] { write_references(); });
      in({"PmtTpInf", "SvcLvl", "Cd"}, "SEPA");
      in({R"(IntrBkSttlmAmt Ccy="EUR")"}, [&] {
        put_any(kDigits.substr(1), 1);
        put_any(kDigits, below(5));
        put(".");
        put_any(kDigits, 2);
      });
      in({"AccptncDtTm"}, [&] { put_time(); });
      in({"ChrgBr"}, "SLEV");
      const auto [from, from_digits] = pick(kCountries);
      const auto [to, to_digits] = pick(kCountries);
      write_party("Dbtr", "DbtrAcct", from, from_digits);
      write_agent("DbtrAgt", from);
      write_agent("CdtrAgt", to);
      write_party("Cdtr", "CdtrAcct", to, to_digits);
      if (below(2) == 0) in({"Purp", "Cd"}, pick(kPurposes));
      write_remittance();
    });
  }

  void write_document(const auto& transfers) {
    in({R"(Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08")", "FIToFICstmrCdtTrf"}, [&] {
      in({"GrpHdr"}, [&] {
        in({"MsgId"}, [&] { put_any(kHex, 20); });
        in({"CreDtTm"}, [&] { put_time(); });
        in({"IntrBkSttlmDt"}, "2027-01-09");
        in({"SttlmInf", "SttlmMtd"}, "CLRG");
        write_agent("InstgAgt", "DE");
        write_agent("InstdAgt", "FR");
      });
      transfers();
    });
  }

  /// Of the sizes that RSA-2048 gives.
  void write_signature() {
    in({"ds:SignedInfo"}, [&] {
      in({R"(ds:CanonicalizationMethod Algorithm="http://www.w3.org/2001/10/xml-exc-c14n#")"}, "");
      in({R"(ds:SignatureMethod Algorithm="http://www.w3.org/2001/04/xmldsig-more#rsa-sha256")"}, "");
      in({"ds:Reference"}, [&] {
        in({R"(ds:DigestMethod Algorithm="http://www.w3.org/2001/04/xmlenc#sha256")"}, "");
        in({"ds:DigestValue"}, [&] { put_any(kBase64, 44); });
      });
    });
    in({"ds:SignatureValue"}, [&] { put_any(kBase64, 344); });
    in({"ds:KeyInfo", "ds:X509Data", "ds:X509Certificate"}, [&] { put_drawn(kBase64, 1336, 1); });
  }

  void write_signed() {
    in({"Envelope"}, [&] {
      in({R"(AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02")"}, [&] {
        in({"BizMsgIdr"}, [&] { put_any(kHex, 20); });
        in({"MsgDefIdr"}, "pacs.008.001.08");
        in({"Sgntr", R"(ds:Signature xmlns:ds="http://www.w3.org/2000/09/xmldsig#")"}, [&] { write_signature(); });
      });
      write_document([&] { write_transfer(); });
    });
  }

  uint64_t seed_;
  XmlStyle style_;
  uint64_t draws_ = 0;
  char* out_ = nullptr;
  size_t depth_ = 0;
  /// Whether the open element holds others, and so closes on a line of its own.
  bool has_closed_ = false;
};

}  // namespace

std::string sample_transfers(uint64_t seed, size_t transfers, XmlStyle style) {
  return Author(noise(2, seed), style).write(transfers, (transfers + 1) * kMostTransferBytes);
}

std::string sample_xml(uint64_t seed, size_t bytes, XmlStyle style) {
  return Author(noise(2, seed), style).write(SIZE_MAX, bytes);
}

}  // namespace relaymesh::lab
