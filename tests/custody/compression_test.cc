// Compression on the real stream between two gateways.

#include "custody/injected_xml.h"
#include "custody/two_banks.h"
#include "lab/banks/sample_xml.h"
#include "store/segments.h"

namespace relaymesh::testing {
namespace {

using custody::Compression;
using lab::XmlStyle;

class CompressingBanks : public TwoBanks {
 public:
  explicit CompressingBanks(Compression wanted = Compression::kMarkup) { choose(wanted); }

  void choose(Compression wanted, Compression accepted = Compression::kFull) {
    alpha.options.compression = {wanted};
    beta.options.accepted_compression = {accepted};
    restart(alpha);
    restart(beta);
    connect();
  }

  /// Gives what its chunks took on the stream.
  uint64_t send(const std::string& batch) {
    const uint64_t saved = alpha->outbox_stats(kBeta).compression_saved_bytes;
    ++sent;
    EXPECT_THAT(put({.id = std::to_string(sent)}, as_bytes(batch)), HasReceipt(sent));
    EXPECT_TRUE(as_text(value_of(get(sent)).bytes) == batch);
    return batch.size() - (alpha->outbox_stats(kBeta).compression_saved_bytes - saved);
  }

  uint64_t sent = 0;
};

class CompressedStream : public ::testing::Test, public CompressingBanks {
 protected:
  double times_smaller(size_t batches, size_t transfers, XmlStyle style) {
    const uint64_t before = channel->stream_bytes;
    uint64_t bytes = 0;
    uint64_t packed = 0;
    for (size_t i = 0; i < batches; ++i) {
      const std::string batch = lab::sample_transfers(sent, transfers, style);
      bytes += batch.size();
      packed += send(batch);
    }
    // The rest is each batch's record and signature, and each chunk's length.
    EXPECT_LE(channel->stream_bytes - before - packed, batches * 128 + 3 * bytes / store::kChunkBytes);
    EXPECT_EQ(channel->last_following, 0);
    return static_cast<double>(bytes) / static_cast<double>(packed);
  }

  /// Restarts the banks in turn while the batch is on its way, and gives all that their channels carried.
  uint64_t send_through_restarts(const std::string& batch, uint64_t bytes_between) {
    EXPECT_THAT(put({.id = "large"}, as_bytes(batch), 0s), IsNotYet());
    uint64_t carried = 0;
    for (Bank* bank : {&alpha, &beta}) {
      const uint64_t goal = channel->stream_bytes + bytes_between;
      time.run_until([&] { return channel->stream_bytes >= goal; }, 1min);
      carried += channel->stream_bytes;
      channel.reset();
      time.run_for(100ms);
      restart(*bank);
      connect(0s);
    }
    EXPECT_THAT(receipt("large"), HasReceipt(++sent));
    EXPECT_TRUE(as_text(value_of(get(sent)).bytes) == batch);
    return carried + channel->stream_bytes;
  }
};

TEST_F(CompressedStream, BulkPaymentsAndSingleOnesShrinkSeveralTimes) {
  EXPECT_GT(times_smaller(1, 2000, XmlStyle::kUnindented), 3.7);
  EXPECT_GT(times_smaller(1, 2000, XmlStyle::kIndented), 5);
  EXPECT_GT(times_smaller(100, 1, XmlStyle::kUnindented), 4);
}

TEST_F(CompressedStream, TheDictionaryLearnsAKindOfMessageThatComesLate) {
  times_smaller(100, 1, XmlStyle::kUnindented);
  const uint64_t first = send(lab::sample_transfers(1, 1, XmlStyle::kSigned));
  EXPECT_LT(send(lab::sample_transfers(1, 1, XmlStyle::kSigned)), first - 250);
}

TEST_F(CompressedStream, OtherBatchesTakeNoMoreThanWithNoCompression) {
  CompressingBanks plain(Compression::kNone);
  std::string wide = "\xff\xfe";
  for (const char next : lab::sample_xml(1, 5000)) wide += {next, '\0'};
  for (const std::string& batch : {std::string(as_text(content("noise", 600'000))), std::string(9000, 'x'), wide,
                                   "<a>" + std::string(as_text(content("noise", 600'000))), std::string("<a>"),
                                   "<a>" + std::string(200, 'x') + std::string(as_text(content("noise", 600'000)))}) {
    EXPECT_EQ(send(batch), plain.send(batch));
  }
  EXPECT_EQ(channel->stream_bytes, plain.channel->stream_bytes);
}

TEST_F(CompressedStream, UsesTheMostCompressionThatBothBanksAllow) {
  const std::string xml = lab::sample_xml(1, 50'000);
  const std::string text(50'000, 'x');
  for (const Compression wanted : {Compression::kNone, Compression::kMarkup, Compression::kFull}) {
    for (const Compression accepted : {Compression::kNone, Compression::kMarkup, Compression::kFull}) {
      choose(wanted, accepted);
      const Compression agreed = std::min(wanted, accepted);
      EXPECT_EQ(alpha->outbox_stats(kBeta).compression, agreed);
      EXPECT_EQ(send(xml) < xml.size(), agreed != Compression::kNone);
      EXPECT_EQ(send(text) < text.size(), agreed == Compression::kFull);
    }
  }
}

TEST_F(CompressedStream, FullCompressionIsAdvisedOnlyForBytesThatItCouldHaveShrunk) {
  const std::string text(100'000, 'x');
  send(text);
  beta.options.accepted_compression = {Compression::kMarkup};
  restart(beta);
  connect();
  for (const std::string& batch : {text, text, lab::sample_xml(1, 500'000)}) send(batch);
  EXPECT_NEAR(alpha->outbox_stats(kBeta).compression_would_save_bytes, 100'000, 1000);
}

TEST_F(CompressedStream, ALargeBatchResumesCompressedAfterEitherRestart) {
  times_smaller(5, 1, XmlStyle::kUnindented);
  const std::string batch = lab::sample_xml(1, 8'000'000);
  EXPECT_LT(send_through_restarts(batch, 800'000), batch.size() / 3);
  EXPECT_GT(times_smaller(50, 1, XmlStyle::kUnindented), 4);
}

TEST_F(CompressedStream, ABatchThatResumesInsideCdataTakesNoneOfThatForMarkup) {
  const std::string batch = "<a><![CDATA[" + lab::sample_xml(1, 4'000'000) + "]]></a>";
  EXPECT_THAT(send_through_restarts(batch, 1'400'000),
              ::testing::AllOf(::testing::Gt(batch.size()), ::testing::Lt(5'200'000)));
}

TEST_F(CompressedStream, ARefillBeginsWithAnEmptyDictionary) {
  times_smaller(20, 1, XmlStyle::kUnindented);
  restart(beta, {});
  connect();
  for (uint64_t seq = 1; seq <= sent; ++seq)
    EXPECT_EQ(as_text(value_of(get(seq)).bytes), lab::sample_transfers(seq - 1, 1, XmlStyle::kUnindented));
  EXPECT_LT(channel->stream_bytes, sent * 700);
}

TEST_F(CompressedStream, AFrameThatIsSpoiledEndsTheStreamAndReleasesNothing) {
  for (const size_t transfers : {1, 100}) {
    channel->corrupt = [](const Buffer& bytes) {
      Buffer spoiled = Buffer::copy_of(bytes.view());
      if (bytes.size() > 300) std::ranges::fill(spoiled.writable().subspan(60, 100), 0xff);
      return spoiled;
    };
    const std::string batch = lab::sample_transfers(1, transfers, XmlStyle::kUnindented);
    EXPECT_THAT(put({.id = std::to_string(++sent)}, as_bytes(batch), 5s), IsNotYet());
    EXPECT_THAT(channel->aborted.value_or(""), ::testing::HasSubstr("does not expand"));
    connect();
    EXPECT_TRUE(as_text(value_of(get(sent)).bytes) == batch);
  }
}

/// Two histories of batches with the same markup, whose values have the same lengths and classes. In the first an
/// outsider's guesses are right, and values repeat.
std::array<std::vector<std::string>, 2> twin_histories(Random& random) {
  const auto drawn = [&](std::string_view alphabet, size_t count) {
    std::string text;
    while (text.size() < count) text += alphabet[random.below(alphabet.size())];
    return text;
  };
  const std::array<std::function<std::string()>, 4> classes{
      [&] { return drawn("0123456789", 16); }, [&] { return "DE" + drawn("0123456789", 20); },
      [&] { return "/" + drawn("abcXYZ019 +=/,'\"", 70); }, [&] { return "\xc3" + drawn("\xa9\xbcmueler ", 20); }};
  std::array<std::string, 4> guesses;
  std::ranges::transform(classes, guesses.begin(), [](const auto& draw) { return draw(); });

  std::array<std::vector<std::string>, 2> histories;
  for (int batch = 0; batch < 6; ++batch) {
    std::array<std::string, 2> twins;
    const auto add = [&](std::string_view text) { std::ranges::for_each(twins, [&](auto& twin) { twin += text; }); };
    const auto add_secret = [&](size_t its_class, std::string_view before, std::string_view after) {
      add(before);
      twins[0] += guesses[its_class];
      twins[1] += classes[its_class]();
      add(after);
    };
    add("<Document>");
    // The chunk's edge falls somewhere among the payments.
    if (batch % 3 == 2) add("<Pad>" + std::string(store::kChunkBytes - random.below(900), ' ') + "</Pad>");
    for (uint64_t payments = 3 + random.below(4); payments > 0; --payments) {
      const size_t its_class = random.below(4);
      add("<Tx><Ustrd>" + injected_xml(random, guesses[its_class]) + "</Ustrd>");
      add_secret(its_class, "<Acct>", "</Acct>");
      add_secret(random.below(2), "<Amt Ref=\"", "\"/>");
      // Records with no escaping, in which the outsider's fields lie on both sides of a secret.
      const std::string name = "Name" + drawn("abcdefgh", 12);
      add("]]>-->?>" + std::string(random.below(2) == 0 ? "<![CDATA[<" : "<!--<") + name + "><");
      twins[0] += name;
      twins[1] += "Name" + drawn("abcdefgh", 12);
      add(">]]>-->");
      // Here the outsider has closed the CDATA too.
      add_secret(1, "<a xmlns=\"urn:" + guesses[1] + "\"><a xmlns=\"urn:", "\">");
      add_secret(1, "<" + guesses[1] + "><", "></Tx>\n");
    }
    for (size_t i = 0; i < 2; ++i) histories[i].push_back(twins[i]);
  }
  return histories;
}

/// Of each write to the transport, and of what it was told would follow.
std::vector<uint64_t> sizes_on_stream(const std::vector<std::string>& history, Compression compression) {
  CompressingBanks banks(compression);
  std::vector<uint64_t> sizes;
  banks.channel->corrupt = [&](const Buffer& bytes) {
    sizes.insert(sizes.end(), {bytes.size(), banks.channel->last_following});
    return bytes;
  };
  for (const std::string& batch : history) banks.send(batch);
  EXPECT_GT(banks.alpha->outbox_stats(TwoBanks::kBeta).compression_saved_bytes, 0);
  return sizes;
}

TEST(CompressedSizes, FollowFromTheMarkupAndFromEachValuesLengthAndClass) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    Random random = Random::from_seed(seed);
    const auto [guessed, other] = twin_histories(random);
    ASSERT_EQ(sizes_on_stream(guessed, Compression::kMarkup), sizes_on_stream(other, Compression::kMarkup)) << seed;
    if (seed < 3) {
      EXPECT_NE(sizes_on_stream(guessed, Compression::kFull), sizes_on_stream(other, Compression::kFull));
    }
  }
}

/// The sender joins an outsider's two fields and a customer's surname, and escapes nothing.
TEST(CompressedSizes, DoNotSingleOutTheRightGuessAtASurnameThatIsWrappedAsATag) {
  for (const char* wrapping : {"<{}>", "<{}:Nm>", "<a {}='b'>", "<a xmlns='urn:{}'>"}) {
    std::set<std::vector<uint64_t>> sizes;
    for (const char* guess : {"Kowalczyk", "Lindqvist", "Fernandez", "Kowalczuk"}) {
      std::string batch = lab::sample_transfers(1, 3, XmlStyle::kUnindented);
      batch.insert(batch.find("</Ustrd>"),
                   fmt::format(fmt::runtime(wrapping), guess) + fmt::format(fmt::runtime(wrapping), "Kowalczyk"));
      sizes.insert(sizes_on_stream({batch}, Compression::kMarkup));
    }
    EXPECT_EQ(sizes.size(), 1) << wrapping;
  }
}

}  // namespace
}  // namespace relaymesh::testing
