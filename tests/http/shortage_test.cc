#include <gtest/gtest.h>

#include "http/http_server.h"
#include "http/raw_client.h"
#include "io/run_until.h"
#include "support/thread_shortage.h"

namespace relaymesh::io {
namespace {

TEST(ShortOfThreads, AnOverworkedServerAnswersOnItsOwnLoop) {
  EventLoop loop;
  const auto server =
      HttpServer::listen(loop, {.listen = "127.0.0.1:0", .threads = 2}, [](const HttpExchangePtr& exchange) {
        exchange->respond({});
      }).value();
  const testing::ThreadShortage shortage;
  RawClient client(loop, server->address());
  client.send("GET / HTTP/1.1\r\nHost: x\r\n\r\n");
  EXPECT_TRUE(run_until(loop, [&] {
    while (!loop.overworked()) std::this_thread::yield();
    return client.has("200 OK");
  }));
}

}  // namespace
}  // namespace relaymesh::io
