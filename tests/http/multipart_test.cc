#include "http/multipart.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace relaymesh::io {
namespace {

using ::testing::ElementsAre;

struct Reading {
  /// Of the whole parts, as `NAME=BYTES`.
  std::vector<std::string> parts;
  Status status;
};

Reading read(std::string_view body, size_t piece_bytes = SIZE_MAX) {
  Reading reading;
  std::string part;
  const MultipartReader::Listener listener{[&](const HttpHeaders& headers) {
                                             part = std::string(headers.find("Name").value_or("")) + "=";
                                             return Status();
                                           },
                                           [&](ByteView bytes) {
                                             part += as_text(bytes);
                                             return Status();
                                           },
                                           [&] {
                                             reading.parts.push_back(part);
                                             return Status();
                                           }};
  MultipartReader reader = MultipartReader::create(R"(Multipart/Mixed ; x=y; Boundary="a b")", listener).value();
  for (; !body.empty() && reading.status; body.remove_prefix(std::min(piece_bytes, body.size())))
    reading.status = reader.add(as_bytes(body.substr(0, piece_bytes)));
  if (reading.status) reading.status = reader.finish();
  return reading;
}

constexpr std::string_view kBody =
    "--a b\r\nName: plain\r\n\r\none\r\n--a\r\n"
    "\r\n--a b \t\r\nname:counted\r\nContent-Length: 9\r\n\r\n\r\n--a b--"
    "\r\n--a b\r\n\r\n"
    "\r\n--a b--";
const std::vector<std::string> kParts{"plain=one\r\n--a\r\n", "counted=\r\n--a b--", "="};

TEST(Multipart, ReadsTheSameInPiecesOfAnySize) {
  for (const std::string& body : {std::string(kBody), fmt::format("preamble\r\n{}\r\n", kBody)}) {
    for (size_t bytes = 1; bytes <= body.size(); ++bytes) {
      EXPECT_TRUE(read(body, bytes).status) << bytes;
      EXPECT_EQ(read(body, bytes).parts, kParts) << bytes;
    }
  }
}

TEST(Multipart, ACutBodyFailsAndGivesOnlyWholeParts) {
  for (size_t bytes = 0; bytes < kBody.size(); ++bytes) {
    const Reading reading = read(kBody.substr(0, bytes));
    EXPECT_FALSE(reading.status) << bytes;
    EXPECT_TRUE(std::ranges::equal(reading.parts, std::span(kParts).first(reading.parts.size()))) << bytes;
  }
}

TEST(Multipart, AnEmptyPartNeedsNoLineOfItsOwn) {
  constexpr std::string_view kEmpty =
      "--a b\r\nName: bare\r\n\r\n--a b\r\nName: counted\r\nContent-Length: 0\r\n\r\n--a b\r\n\r\n"
      "--a b\r\nName: full\r\n\r\nx--a b\r\n--a b\r\nName: last\r\n\r\n--a b--";
  for (size_t bytes = 1; bytes <= kEmpty.size(); ++bytes) {
    ASSERT_TRUE(read(kEmpty, bytes).status) << bytes;
    ASSERT_THAT(read(kEmpty, bytes).parts, ElementsAre("bare=", "counted=", "=", "full=x--a b", "last=")) << bytes;
  }
}

TEST(Multipart, RefusesABoundaryThatIsOutOfPlace) {
  for (const std::string_view body :
       {"\n--a b\r\n\r\n1\r\n--a b\r\n\r\n2\r\n--a b--", "\xef\xbb\xbf--a b\r\n\r\n1\r\n--a b\r\n\r\n2\r\n--a b--",
        "--a b\r\n\r\n1\n--a b\r\n\r\n2\r\n--a b--", "--a b\r\n\r\n1\r--a b\r\n\r\n2\r\n--a b--",
        "--a b\r\n\r\n1\r\n--a b --", "--a b\r\nContent-Length: 1\r\n\r\n1--a b--"}) {
    for (size_t bytes = 1; bytes <= body.size(); ++bytes) ASSERT_FALSE(read(body, bytes).status) << body << bytes;
  }
}

TEST(Multipart, AnyBodyReadsTheSameInPiecesOfAnySize) {
  constexpr auto kWords = std::to_array<std::string_view>(
      {"\r\n", "\r\n\r\n", "--a b", "\r\n--a b\r\n\r\n", "--a b\r\nContent-Length: 2\r\n\r\n", "--", "x", "\n", " "});
  std::mt19937 draw(1);
  for (int round = 0; round < 2000; ++round) {
    std::string body = "--a b\r\n\r\n";
    for (size_t words = draw() % 8; words > 0; --words) body += kWords[draw() % kWords.size()];
    body += "\r\n--a b--";
    const Reading whole = read(body);
    for (size_t bytes = 1; bytes < body.size(); ++bytes) {
      const Reading cut = read(body, bytes);
      ASSERT_EQ(cut.status.has_value(), whole.status.has_value()) << body << bytes;
      ASSERT_EQ(cut.parts, whole.parts) << body << bytes;
    }
  }
}

TEST(Multipart, RefusesWhatCouldBeReadInTwoWays) {
  for (const std::string& part :
       std::vector<std::string>{"\r\nx\r\n--a bc", "\r\nx\r\n--a b--y", "Content-Length: 1\r\n\r\nxx",
                                "Content-Length: +1\r\n\r\nx", "Content-Length: 1\r\nContent-Length: 1\r\n\r\nx",
                                "Name: a\r\n folded: b\r\n\r\n", "Name: a\nOther: b\r\n\r\n", "no colon\r\n\r\n",
                                "Name: " + std::string(size_t{16} * 1024, 'n') + "\r\n\r\n"}) {
    EXPECT_FALSE(read("--a b\r\n" + part + "\r\n--a b--").status) << part;
  }
  for (const char* type : {"", "text/plain; boundary=a", "multipart/mixed", "multipart/mixed; boundary=\"\""})
    EXPECT_FALSE(MultipartReader::create(type, {})) << type;
  EXPECT_THAT(read("--a b\r\n\r\nx\r\n--a b--").parts, ElementsAre("=x"));
}

}  // namespace
}  // namespace relaymesh::io
