#include <gmock/gmock.h>

#include <atomic>

#include "http/http_server.h"
#include "http/raw_client.h"
#include "io/run_until.h"

namespace relaymesh::io {
namespace {

/// A server whose second loop has the paths `/other` and `/held`.
class Diversion : public testing::Test {
 protected:
  Diversion() {
    server->set_diverter([this](const HttpRequest& request) -> std::optional<HttpDiversion> {
      if (request.path.front() == "own") return std::nullopt;
      return HttpDiversion{0, std::bind_front(&Diversion::handle_there, this)};
    });
  }
  ~Diversion() override { halt(); }

  void handle_there(const HttpExchangePtr& exchange) {
    EXPECT_EQ(std::this_thread::get_id(), thread.get_id());
    if (exchange->request().path.front() == "other") {
      return exchange->read_whole_body(1 << 20, [exchange](const Buffer& body) {
        exchange->respond(HttpResponse::text(200, "text/plain", fmt::format("other {};", body.size())));
      });
    }
    exchange->on_gone([this] { is_gone = true; });
    exchange->on_answer([this](int answer) { status = answer; });
    held = exchange;
    is_held = true;
  }
  void halt() {
    other.stop();
    thread = {};
  }
  bool await(const std::function<bool()>& condition) { return run_until(loop, condition); }

  EventLoop loop;
  EventLoop other;
  HttpExchangePtr held;
  std::atomic<bool> is_held = false;
  std::atomic<bool> is_gone = false;
  std::optional<int> status;
  std::jthread thread{[this] { other.run(); }};
  std::unique_ptr<HttpServer> server =
      HttpServer::listen(
          loop, {.listen = "127.0.0.1:0", .threads = 2, .other_loops = {&other}},
          [](const HttpExchangePtr& exchange) { exchange->respond(HttpResponse::text(200, "text/plain", "own;")); })
          .value();
  RawClient client{loop, server->address()};
};

TEST_F(Diversion, AnswersOneConnectionsRequestsInOrderFromBothLoops) {
  client.send("PUT /other HTTP/1.1\r\nContent-Length: 100000\r\n\r\n" + std::string(100'000, 'x') +
              "GET /own HTTP/1.1\r\n\r\nPUT /other HTTP/1.1\r\nContent-Length: 1\r\nConnection: close\r\n\r\nx");
  ASSERT_TRUE(await([&] { return client.closed; }));
  EXPECT_THAT(client.received, testing::ContainsRegex("other 100000;.*own;.*other 1;"));
}

TEST_F(Diversion, TellsTheOtherLoopOfAClientThatIsHungUpOn) {
  client.send("GET /held HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(await([&] { return is_held.load(); }));
  server->hang_up_on([](const HttpRequest& request) { return request.path.front() == "held"; });
  EXPECT_TRUE(await([&] { return client.closed && is_gone; }));
}

TEST_F(Diversion, LeavingTheOtherLoopEndsOnlyTheRequestsUnderWayThere) {
  RawClient idle(loop, server->address());
  idle.send("PUT /other HTTP/1.1\r\nContent-Length: 1\r\n\r\nx");
  client.send("GET /held HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(await([&] { return is_held && idle.received.ends_with("other 1;"); }));
  halt();
  server->leave_other_loops();
  EXPECT_EQ(status, HttpExchange::kNoAnswer);
  idle.send("GET /other HTTP/1.1\r\n\r\n");
  EXPECT_TRUE(await([&] { return client.closed && idle.received.ends_with("own;"); }));
  EXPECT_EQ(client.received, "");
}

}  // namespace
}  // namespace relaymesh::io
