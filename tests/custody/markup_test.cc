// The codec by itself. compression_test.cc has it on a real stream.

#include "custody/compression/markup.h"

#include <gmock/gmock.h>

#include <regex>
#include <set>

#include "base/codec.h"
#include "custody/compression/frames.h"
#include "custody/compression/vocabulary.h"
#include "custody/injected_xml.h"
#include "lab/banks/sample_xml.h"
#include "store/segments.h"

namespace relaymesh::testing {
namespace {

namespace markup = custody::markup;

std::array<Buffer, 1> as_chunk(std::string_view text) { return {Buffer::copy_of(as_bytes(text))}; }

/// What docs/banks/compression.md says of the lexer, with no thought for speed. It sees the whole batch, and has no
/// carry.
class PlainLexer {
 public:
  explicit PlainLexer(std::string batch) : batch_(std::move(batch)), is_text_(batch_.size()) {
    for (size_t at = 0; at < batch_.size(); ++at) {
      for (const auto& [opener, closer] :
           {std::pair<std::string, std::string>("<![CDATA[", "]]>"), {"<!--", "-->"}, {"<?", "?>"}}) {
        if (is_text_[at] || batch_.compare(at, opener.size(), opener) != 0) continue;
        const size_t end = std::min(batch_.find(closer, at + opener.size()), batch_.size());
        std::fill(is_text_.begin() + at, is_text_.begin() + end, true);
      }
    }
  }

  /// The markup, the headers and the pools.
  std::vector<std::string> split(size_t begin, size_t end) {
    static const std::regex prolog(R"(^(\xef\xbb\xbf)?(<\?xml( (version|encoding|standalone)=)"
                                   R"(["'](1\.0|UTF-8|utf-8|ISO-8859-1|yes|no)["'])* ?\?>)?)");
    parts_.assign(2 + markup::kClasses, "");
    std::smatch match;
    if (begin == 0 && std::regex_search(batch_.cbegin(), batch_.cbegin() + end, match, prolog)) parts_[0] = match.str();
    size_t text = begin + parts_[0].size();
    for (size_t at = text; at < end; ++at) {
      if (batch_[at] != '<' || is_text_[at]) continue;
      const auto [prefix_bytes, tag] = tag_in(batch_.substr(at, std::min(batch_.find('<', at + 1), end) - at));
      if (tag.empty()) continue;
      const std::string before = batch_.substr(text, at - text);
      const bool is_blank = text != begin && before.find_first_not_of(" \t\r\n") == std::string::npos;
      is_blank ? void(parts_[0] += before) : add_value(before, text == begin);
      const size_t name = tag[1] == '/' ? 2 : 1;
      parts_[0] += tag.substr(0, name);
      add_value(tag.substr(name, prefix_bytes), false);
      add_tag(tag.substr(name + prefix_bytes));
      text = at + tag.size();
    }
    add_value(batch_.substr(text, end - text), true);
    return parts_;
  }

 private:
  static inline const std::string kGap = "[ \t\r\n]";
  static inline const std::string kName = "[-A-Za-z0-9]+(?::[-A-Za-z0-9]+)?";
  static inline const std::string kAttribute = kGap + "+(" + kName + ")" + kGap + "*=" + kGap + R"(*("[^"]*"|'[^']*'))";

  static bool is_public(const std::string& markup) {
    static const std::regex quoted(R"("[^"]*"|'[^']*')");
    static const std::regex word("[-A-Za-z0-9]+");
    static const std::vector<std::string_view> names = markup::public_names();
    const std::string bare = std::regex_replace(markup, quoted, "");
    return std::all_of(std::sregex_iterator(bare.begin(), bare.end(), word), {},
                       [](const auto& found) { return std::ranges::find(names, found.str()) != names.end(); });
  }

  /// With the length of its prefix, if that is a value.
  static std::pair<size_t, std::string> tag_in(const std::string& text) {
    static const std::string rest = "(?:" + kAttribute + ")*" + kGap + "*/?>";
    static const std::regex plain("^</?" + kName + rest);
    static const std::regex prefixed("^<(?:/|(?!/))((?![!?])[^:>]*)(:[-A-Za-z0-9]+" + rest + ")");
    std::smatch match;
    if (std::regex_search(text, match, plain) && is_public(match.str())) return {0, match.str()};
    if (std::regex_search(text, match, prefixed) && is_public(match.str(2))) return {match.length(1), match.str()};
    return {};
  }

  void add_tag(std::string tag) {
    static const std::regex attribute(kAttribute);
    static const std::regex public_name("xmlns(:.*)?|Algorithm");
    for (std::smatch match; std::regex_search(tag, match, attribute); tag = match.suffix().str()) {
      const std::string value = match.str(2).substr(1, match.length(2) - 2);
      parts_[0] += tag.substr(0, match.position(2) + 1);
      const size_t shown = std::regex_match(match.str(1), public_name) ? markup::public_uri_bytes(value) : 0;
      parts_[0] += value.substr(0, shown);
      add_value(value.substr(shown), false);
      parts_[0] += match.str(2).back();
    }
    parts_[0] += tag;
  }

  void add_value(const std::string& value, bool may_be_cut) {
    if (value.empty()) return;
    size_t its_class = 0;
    while (its_class < 2 && value.find_first_not_of(markup::kAlphabets[its_class]) != std::string::npos) ++its_class;
    if (may_be_cut || std::ranges::any_of(value, [](uint8_t byte) { return byte > 127; })) its_class = 3;
    parts_[0] += '\0';
    parts_[1] += static_cast<char>(64 * its_class + (value.size() < 64 ? value.size() : 0));
    if (value.size() >= 64) parts_[1] += as_text(Writer().varint(value.size()).view());
    parts_[2 + its_class] += value;
  }

  std::string batch_;
  std::vector<bool> is_text_;
  std::vector<std::string> parts_;
};

/// A payment, damaged here and there.
std::string damaged_xml(Random& random) {
  std::string batch = random.below(8) == 0 ? "\xef\xbb\xbf" : "";
  batch += lab::sample_transfers(random.next(), 1, lab::XmlStyle(random.below(3)));
  for (uint64_t faults = random.below(12); faults > 0; --faults) {
    const std::string noise(as_text(random.array<3>()));
    batch.replace(60 + random.below(batch.size() - 60), random.below(4), injected_xml(random, noise));
  }
  return batch;
}

TEST(Markup, TheLexerAgreesWithAPlainOneWhereverChunksAreCut) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Random random = Random::from_seed(seed);
    const std::string batch = damaged_xml(random);
    PlainLexer plain(batch);
    markup::Carry carry;
    const size_t most_bytes = std::array{6, 200, 20'000}[seed % 3];
    for (size_t at = 0, end = 0; at < batch.size(); at = end) {
      end = std::min<size_t>(batch.size(), at + 1 + random.below(most_bytes));
      const markup::Split split = markup::split(as_chunk(batch.substr(at, end - at)), at == 0, carry);
      std::vector parts{std::string(as_text(split.markup)), std::string(as_text(split.headers))};
      for (const ByteView pool : split.pools) parts.emplace_back(as_text(pool));
      ASSERT_EQ(parts, plain.split(at, end)) << "seed " << seed << ", from byte " << at;
    }
  }
}

TEST(Markup, EachByteIsInTheClassThatItsAlphabetSays) {
  for (int byte = 0; byte < 256; ++byte) {
    for (const char* other : {"1", "a", "0123456789012345678"}) {
      const std::string batch = fmt::format("<a>{0}{1}</a><b{1}/><c>{1}</c>", other, static_cast<char>(byte));
      markup::Carry carry;
      const markup::Split split = markup::split(as_chunk(batch), true, carry);
      const std::vector<std::string> plain = PlainLexer(batch).split(0, batch.size());
      EXPECT_EQ(as_text(split.markup), plain[0]) << byte;
      EXPECT_EQ(as_text(split.headers), plain[1]) << byte;
    }
  }
}

TEST(Markup, AnOpenerOrCloserCountsWhereverAnEdgeCutsIt) {
  for (const std::string section : {"<![CDATA[]]<Dbtr>]]]>", "<!--><Dbtr>--->", "<?><Dbtr>?\?>"}) {
    const std::string batch = "<a>" + section + "<Cdtr>";
    for (size_t edge = 3; edge <= 3 + section.size(); ++edge) {
      markup::Carry carry;
      std::string seen(as_text(markup::split(as_chunk(batch.substr(0, edge)), true, carry).markup));
      seen += as_text(markup::split(as_chunk(batch.substr(edge)), false, carry).markup);
      std::erase(seen, '\0');
      EXPECT_EQ(seen, "<a><Cdtr>") << section << " cut at " << edge;
    }
  }
}

TEST(Markup, NoWrappingMakesMarkupOfAnAccountNumber) {
  for (const char* wrapping : {"<{}>", "<a {}='b'>", "<a xmlns='urn:{}'>", "<a Algorithm='http://{}'>", "<?xml {}?>",
                               "<X509Certificate>MII{}</X509Certificate>"}) {
    for (const char* account : {"NL91ABNA0417164300", "x123456"}) {
      markup::Carry carry;
      const std::string batch = fmt::format(fmt::runtime(wrapping), account) + "<b>";
      EXPECT_THAT(std::string(as_text(markup::split(as_chunk(batch), true, carry).markup)),
                  ::testing::Not(::testing::HasSubstr(account)));
    }
  }
}

TEST(Markup, OnlyTheVocabularyIsMarkup) {
  const auto markup_of = [](const std::string& batch) {
    markup::Carry carry;
    std::string seen(as_text(markup::split(as_chunk(batch), true, carry).markup));
    std::ranges::replace(seen, '\0', '_');
    return seen;
  };
  const std::vector<std::string_view> list = markup::public_names();
  const std::set<std::string> names(list.begin(), list.end());
  for (const std::string& name : names) {
    for (const std::string& near : {name, name + "s", name.substr(1), name.substr(0, name.size() - 1), "x" + name}) {
      for (const std::string& tag : {"<" + near + ">", "</ns2:" + near + ">", "<a " + near + "=''>"})
        ASSERT_EQ(markup_of(tag), names.contains(near) ? tag : "_");
    }
  }
  for (const auto& [batch, seen] : std::initializer_list<std::pair<const char*, const char*>>{
           {"<a xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'>",
            "<a xmlns='urn:iso:std:iso:20022:tech:xsd:pacs._'>"},
           {"<a xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.miller'>", "<a xmlns='_'>"},
           {"<a xmlns:b='http://www.w3.org/2001/XMLSchema'>", "<a xmlns:b='http://www.w3.org/2001/XMLSchema'>"},
           {"<a xmlns:b='http://www.w3.org/2001/XMLSchemas'>", "<a xmlns:b='_'>"},
           {"<ns2:Nm></bank:Nm><a b:Nm>", "<ns2:Nm></_:Nm><_:Nm>"},
           {"<a b='http://www.w3.org/2001/XMLSchema'>", "<a b='_'>"},
           {"<?xml version='1.0' standalone='no' ?><a>", "<?xml version='1.0' standalone='no' ?><a>"},
           {"<?xml version='1.0' standalone='not'?><a>", "_<a>"}}) {
    EXPECT_EQ(markup_of(batch), seen);
  }
}

/// Random parts of XML and of the vocabulary, around marks for the outsider's guess and for the secret.
std::string hostile_template(Random& random) {
  static const std::vector<std::string_view> names = markup::public_names();
  static constexpr std::array kFrames{"<{}>",
                                      "</{}>",
                                      "<{}/>",
                                      "<{}:Nm>",
                                      "<ns2:{}>",
                                      "<a {}='b'>",
                                      "<a b='{}'>",
                                      "<a xmlns:{}='b'>",
                                      "<a xmlns='urn:{}'>",
                                      "<a Algorithm='http://www.w3.org/{}'>",
                                      "<a xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.{}'>",
                                      "<a xmlns='urn:iso:std:iso:20022:tech:xsd:pac{}'>",
                                      "<?xml {}?>",
                                      "<?xml version='1.0' encoding='{}'?>",
                                      "<![CDATA[<{}>]]>",
                                      "<a12{} ",
                                      "{}"};
  std::string text;
  for (uint64_t parts = 2 + random.below(12); parts > 0; --parts) {
    std::string inside = random.below(2) == 0 ? "\1" : "\2";
    const std::string_view name = names[random.below(names.size())];
    if (random.below(4) == 0) inside.insert(0, name.substr(0, random.below(name.size() + 1)));
    if (random.below(4) == 0) inside += name.substr(random.below(name.size()));
    text += fmt::format(fmt::runtime(kFrames[random.below(kFrames.size())]), inside);
    if (random.below(3) == 0) text += injected_xml(random, inside);
  }
  return text + lab::sample_transfers(1, 1, lab::XmlStyle::kUnindented);
}

/// The invariant: whatever surrounds a secret, another of the same length and classes gives the same sizes, unless one
/// has XML's punctuation or is part of the vocabulary.
TEST(CompressedSizes, AreTheSameForAnySecretWhateverAnOutsiderWritesAroundIt) {
  // Each row's secrets fit the same alphabets. The first is also the guess.
  const std::vector<std::vector<std::string>> rows{{"Miller", "Millet", "Nguyen", "4b7c9d", "x12345", "Jo Doe"},
                                                   {"Wu", "Xi", "Q7"},
                                                   {"738", "739", "415"},
                                                   {"12-34-56", "12-34-57", "98765432"},
                                                   {"s.miller", "t.miller", "miller.s", "ab_cd.ef"},
                                                   {"M\xc3\xbcller", "Mulle\xc3\x9f"}};
  for (uint64_t seed = 0; seed < 1500; ++seed) {
    const std::vector<std::string>& row = rows[seed % rows.size()];
    const auto sizes_with = [&](const std::string& secret) {
      Random random = Random::from_seed(seed);
      markup::Packer packer;
      std::vector<size_t> sizes;
      for (int batches = 0; batches < 3; ++batches) {
        std::string batch;
        for (const char next : hostile_template(random))
          batch += next == '\1' ? row[0] : next == '\2' ? secret : std::string(1, next);
        sizes.push_back(markup::begins_as_xml(as_chunk(batch)) ? 1 : 0);
        const size_t edge = random.below(2) == 0 ? batch.size() : 1 + random.below(200);
        sizes.push_back(packer.pack(as_chunk(batch.substr(0, edge)), true).value_or(Buffer()).size());
        sizes.push_back(packer.pack(as_chunk(batch.substr(edge)), false).value_or(Buffer()).size());
      }
      return sizes;
    };
    const std::vector<size_t> guessed = sizes_with(row[0]);
    for (const std::string& secret : std::span(row).subspan(1))
      ASSERT_EQ(sizes_with(secret), guessed) << "seed " << seed << ", " << secret;
  }
}

TEST(Markup, AnyBytesComeBackExact) {
  Random random = Random::from_seed(1);
  std::vector<std::string> batches{"<a>" + std::string(store::kChunkBytes - 7, '7') + "</a>",
                                   std::string(store::kChunkBytes, '<'), std::string(store::kChunkBytes, '\0'), ""};
  while (batches.back().size() < store::kChunkBytes) batches.back() += "<a>1";
  for (int i = 0; i < 3000; ++i) batches.push_back(damaged_xml(random));
  markup::Packer packer;
  Buffer dictionary;
  size_t frames = 0;
  for (const std::string& batch : batches) {
    const std::optional<Buffer> frame = packer.pack(as_chunk(batch), true);
    if (!frame) continue;
    ++frames;
    const std::array pieces{frame->slice(0, 1), frame->slice(1)};
    ASSERT_EQ(as_text(custody::unpack(pieces, batch.size(), dictionary).value_or(Buffer()).view()), batch);
  }
  EXPECT_GT(frames, 2500);
  EXPECT_LE(dictionary.size(), markup::kMostDictionaryBytes);
}

TEST(Markup, AFrameGivesItsSizeOrNothingAndCannotOverfillTheDictionary) {
  const std::string batch = lab::sample_transfers(1, 2, lab::XmlStyle::kUnindented);
  const Buffer frame = markup::Packer().pack(as_chunk(batch), true).value_or(Buffer());
  Buffer dictionary;
  for (const size_t size : {batch.size() - 1, batch.size() + 1, store::kChunkBytes})
    EXPECT_FALSE(custody::unpack({&frame, 1}, size, dictionary));
  for (size_t bytes = 1; bytes < frame.size(); ++bytes)
    EXPECT_FALSE(custody::unpack(std::array{frame.slice(0, bytes)}, batch.size(), dictionary));
  EXPECT_TRUE(dictionary.empty());
  for (size_t bit = 0; bit < 8 * frame.size(); ++bit) {
    Buffer changed = Buffer::copy_of(frame.view());
    changed.writable()[bit / 8] ^= 1 << bit % 8;
    const std::optional<Buffer> chunk = custody::unpack({&changed, 1}, batch.size(), dictionary);
    ASSERT_TRUE(!chunk || chunk->size() == batch.size());
  }
  EXPECT_FALSE(custody::unpack({&frame, 1}, batch.size(), dictionary));
  EXPECT_THAT(dictionary.size(), ::testing::AllOf(::testing::Gt(30'000), ::testing::Le(markup::kMostDictionaryBytes)));
}

TEST(Markup, OnlyABatchThatBeginsAsXmlIsTakenForIt) {
  for (const char* xml : {"<?xml version='1.0'?>", "\xef\xbb\xbf<Document>", "\r\n <a:b c='d'>", "<!-- x -->"})
    EXPECT_TRUE(markup::begins_as_xml(as_chunk(xml))) << xml;
  // To tell these from a name would tell of a secret that an outsider has put there.
  for (const char* text : {"<", "<a", "<12345>", "< a>"}) EXPECT_TRUE(markup::begins_as_xml(as_chunk(text))) << text;
  for (const char* other : {"", " ", "{\"a\": \"<b>\"}", "a,<b>", "\xff\xfe<", "<a>\x01"})
    EXPECT_FALSE(markup::begins_as_xml(as_chunk(other))) << other;
}

}  // namespace
}  // namespace relaymesh::testing
