#include <gmock/gmock.h>

#include "http/http.h"
#include "io/address.h"
#include "io/log.h"
#include "io/metrics.h"

namespace relaymesh::io {
namespace {

TEST(Address, TellsLoopbackFromTheRest) {
  for (const char* address : {"127.0.0.1:1", "127.8.0.1:80", "localhost:9", "[::1]:443"}) {
    EXPECT_TRUE(is_loopback(address)) << address;
  }
  for (const char* address : {"0.0.0.0:1", "[::]:1", "127.example.com:1", "localhost:1.example.com:1", "127.0.0.1"}) {
    EXPECT_FALSE(is_loopback(address)) << address;
  }
}

TEST(Address, RefusesWhatIsNotHostAndPort) {
  for (const char* text : {"", "host", ":1", "host:", "host:65536", "host:1x", "::1:80"}) {
    EXPECT_FALSE(parse_host_port(text)) << text;
  }
  EXPECT_EQ(parse_host_port("[::1]:80")->host, "::1");
}

TEST(PercentCoding, CarriesEveryByte) {
  std::string text;
  for (int byte = 0; byte < 256; ++byte) text += static_cast<char>(byte);
  EXPECT_EQ(percent_decode(percent_encode(text)), text);
  EXPECT_EQ(percent_encode("a b/c.xml"), "a%20b%2Fc.xml");
  EXPECT_EQ(percent_encode(".."), "%2E%2E");
  for (const char* bad : {"%", "%4", "%zz"}) EXPECT_FALSE(percent_decode(bad)) << bad;
}

TEST(Metrics, GroupsSamplesAndEscapesLabels) {
  Metrics metrics;
  metrics.counter("a_total", "A.", 1, {{"x", "q\"\\\n"}, {"y", "1"}});
  metrics.gauge("b", "B.", 0.5);
  metrics.counter("a_total", "A.", 123456789012, {{"x", "r"}, {"y", "2"}});
  EXPECT_EQ(metrics.text(), R"(# HELP relaymesh_a_total A.
# TYPE relaymesh_a_total counter
relaymesh_a_total{x="q\"\\\n",y="1"} 1
relaymesh_a_total{x="r",y="2"} 123456789012
# HELP relaymesh_b B.
# TYPE relaymesh_b gauge
relaymesh_b 0.5
)");
}

TEST(Log, KeepsAValueOnItsLineAndLimitsAFlood) {
  ::testing::internal::CaptureStderr();
  for (int i = 0; i < 10000; ++i) log_warning("flood", {{"name", "a\nlevel=error \xff"}, {"count", 3}});
  const std::string lines = ::testing::internal::GetCapturedStderr();
  EXPECT_THAT(lines, ::testing::HasSubstr(R"(level=warning event=flood name="a\nlevel=error \xff" count=3)"));
  EXPECT_LT(std::ranges::count(lines, '\n'), 1000);
}

}  // namespace
}  // namespace relaymesh::io
