#include <gmock/gmock.h>

#include <atomic>
#include <deque>
#include <fstream>

#include "http/http_client.h"
#include "http/http_server.h"
#include "http/raw_client.h"
#include "io/run_until.h"
#include "support/certificate_file.h"
#include "support/scratch_folder.h"

namespace relaymesh::io {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

StreamedBody stream_of(const Buffer& bytes, size_t piece_bytes, size_t* given) {
  return {bytes.size(), [=](const PieceCallback& give) {
            const size_t size = std::min(piece_bytes, bytes.size() - *given);
            *given += size;
            give(bytes.slice(*given - size, size));
          }};
}

/// Reads the body in pieces, and answers with it.
void echo(const HttpExchangePtr& exchange, const std::shared_ptr<Bytes>& body = std::make_shared<Bytes>()) {
  exchange->read_body(100'000, [=](Result<Buffer> piece) {
    if (!piece) return;
    if (piece->empty()) return exchange->respond({.body = Buffer::copy_of(*body)});
    body->insert(body->end(), piece->view().begin(), piece->view().end());
    echo(exchange, body);
  });
}

class Http : public testing::TestWithParam<size_t> {
 protected:
  void serve(HttpHandler handler) {
    options.threads = GetParam();
    server = HttpServer::listen(loop, options, std::move(handler)).value();
    client = HttpClient::create(loop, {.url = "http://" + server->address(), .token = "secret"}).value();
  }
  void serve_echo() {
    serve([](HttpExchangePtr exchange) { echo(exchange); });
  }
  void serve_and_hold() {
    serve([this](HttpExchangePtr exchange) { held.push_back(std::move(exchange)); });
  }
  Result<HttpResponse> call(HttpCall request) {
    Result<HttpResponse> outcome;
    bool ended = false;
    client->call(std::move(request), [&](Result<HttpResponse> answer) {
      outcome = std::move(answer);
      ended = true;
    });
    EXPECT_TRUE(run_until(loop, [&] { return ended; }));
    return outcome;
  }
  /// All that the server says before it closes.
  std::string send_raw(std::string_view text) {
    RawClient raw(loop, server->address());
    raw.send(text);
    EXPECT_TRUE(run_until(loop, [&] { return raw.closed; }));
    return raw.received;
  }

  EventLoop loop;
  HttpServerOptions options{.listen = "127.0.0.1:0"};
  std::vector<HttpExchangePtr> held;
  std::unique_ptr<HttpServer> server;
  std::unique_ptr<HttpClient> client;
};

INSTANTIATE_TEST_SUITE_P(Threads, Http, testing::Values(0, 2));

TEST_P(Http, AProxyGetsItsLoginAsItIsWritten) {
  std::string login;
  serve([&](const HttpExchangePtr& exchange) {
    login = exchange->request().headers.find("Proxy-Authorization").value_or("");
    exchange->respond({});
  });
  const std::string url = "http://" + server->address();
  client = HttpClient::create(loop, {.url = url, .proxy = url, .proxy_login = "a%41:W%2027:@ +"}).value();
  ASSERT_TRUE(call({.target = "/"}));
  EXPECT_EQ(login, "Basic YSU0MTpXJTIwMjc6QCAr");
}

TEST_P(Http, DecodesTheTargetAndChecksTheToken) {
  HttpRequest seen;
  serve([&](HttpExchangePtr exchange) {
    seen = exchange->request();
    exchange->respond({.status = 204, .headers = HttpHeaders().add("Name", "a\r\nForged: 1")});
  });
  const HttpResponse response = call({.target = "/v1/a%2Fb/c+d?wait=1&name=%26&flag"}).value();
  EXPECT_THAT(seen.path, ElementsAre("v1", "a/b", "c+d"));
  EXPECT_EQ(seen.query, (decltype(seen.query){{"wait", "1"}, {"name", "&"}, {"flag", ""}}));
  EXPECT_TRUE(seen.bears("secret"));
  for (const char* wrong : {"", "secre", "secrets", "SECRET"}) EXPECT_FALSE(seen.bears(wrong));
  EXPECT_EQ(response.status, 204);
  EXPECT_FALSE(response.headers.find("Forged"));
}

TEST_P(Http, RepeatsACallWhoseTokenWasReplacedWhileItWaited) {
  const ScratchFolder tokens;
  const std::string file = tokens.path() / "token";
  std::ofstream(file) << "secret\n";
  std::atomic<int> calls = 0;
  serve([&](HttpExchangePtr exchange) {
    if (++calls == 1) std::ofstream(file) << "newer\n";
    exchange->respond({.status = calls == 2 && exchange->request().bears("newer") ? 204 : 401});
  });
  client =
      HttpClient::create(loop, {.url = "http://" + server->address(), .token = "secret", .token_file = file}).value();
  EXPECT_EQ(call({.target = "/"}).value().status, 204);
  EXPECT_EQ(call({.target = "/"}).value().status, 401);
  EXPECT_EQ(calls, 3);
}

TEST_P(Http, CarriesBodiesOfEverySizeOnOneConnection) {
  options.max_connections = 1;
  serve_echo();
  for (const size_t size : {0, 1, 16'384, 99'999, 100'000, 100'001, 9'000'000}) {
    const Buffer body = noise(size, size);
    EXPECT_TRUE(call({.method = "PUT", .target = "/", .body = body}).value().body_text() == as_text(body.view()));
    size_t given = 0;
    HttpCall streamed{.method = "PUT", .target = "/", .streamed_body = stream_of(body, 70'000, &given)};
    streamed.headers.add("Expect", "100-continue");
    EXPECT_TRUE(call(streamed).value().body_text() == as_text(body.view())) << size;
  }
}

TEST_P(Http, SendsABodyWhosePiecesComeLaterAndNoneOfOneThatFails) {
  serve_echo();
  const Buffer body = noise(1'000'000, 3);
  const auto put = [&](size_t good_bytes) {
    const auto next = [&, good_bytes, given = std::make_shared<size_t>()](const PieceCallback& give) {
      loop.post([=] {
        give(*given < good_bytes ? Result<Buffer>(body.slice(std::exchange(*given, *given + 100'000), 100'000))
                                 : fail("disk"));
      });
    };
    return call({.method = "PUT", .target = "/", .streamed_body = StreamedBody{body.size(), next}});
  };
  EXPECT_TRUE(put(body.size()).value().body_text() == as_text(body.view()));
  EXPECT_THAT(put(500'000).error().message, HasSubstr("disk"));
}

TEST_P(Http, ReadsChunksHoweverTheyAreSplitAndThenThePipelinedRequest) {
  serve_echo();
  RawClient raw(loop, server->address());
  const std::string_view text =
      "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n3\r\none\r\n4;x=y\r\n two\r\n0\r\nT: 1\r\n\r\n";
  for (size_t i = 0; i < text.size(); ++i) {
    raw.send(text.substr(i, 1));
    run_for(loop, 1us);
  }
  raw.send(std::string(text) + "PUT / HTTP/1.1\r\nContent-Length: 5\r\nConnection: close\r\n\r\nthree");
  ASSERT_TRUE(run_until(loop, [&] { return raw.closed; }));
  EXPECT_THAT(raw.received, testing::MatchesRegex("HTTP.*\none twoHTTP.*\none twoHTTP.*\nthree"));
}

TEST_P(Http, SlowHandlersLeaveTheLoopToOthersBetweenRequests) {
  int in_turn = 0;
  serve([&](HttpExchangePtr exchange) {
    EXPECT_EQ(++in_turn, 1);
    loop.at_end_of_turn([&] { in_turn = 0; });
    std::this_thread::sleep_for(2ms);
    exchange->respond({});
  });
  int answered = 0;
  for (int i = 0; i < 50; ++i) client->call({.target = "/"}, [&](auto answer) { answered += answer.has_value(); });
  EXPECT_TRUE(run_until(loop, [&] { return answered == 50; }));
}

TEST_P(Http, AConnectionThatKeepsTheLoopBusyIsClosedOnlyIfThereAreThreads) {
  serve([](HttpExchangePtr exchange) {
    for (const std::clock_t until = std::clock() + CLOCKS_PER_SEC / 200; std::clock() < until;) continue;
    exchange->respond({});
  });
  const auto is_closed_in_time = [&] {
    // A connection that arrives while the loop is busy goes to a thread at once, and stays.
    run_for(loop, 20ms);
    client = HttpClient::create(loop, {.url = "http://" + server->address()}).value();
    for (int i = 0; i < 20; ++i) {
      if (call({.target = "/"}).value().headers.find("Connection") == "close") return true;
    }
    return false;
  };
  if (GetParam() == 0) {
    EXPECT_FALSE(is_closed_in_time());
  } else {
    const Instant deadline = loop.now() + 60s;
    while (!is_closed_in_time()) ASSERT_LT(loop.now(), deadline);
    EXPECT_TRUE(call({.target = "/"}));
  }
}

TEST_P(Http, RefusesMalformedRequestsWithoutTheHandler) {
  serve([](HttpExchangePtr) { FAIL(); });
  for (const char* text : {"nonsense\r\n\r\n", "\x16\x03\x01", "GET /%zz HTTP/1.1\r\nConnection: close\r\n\r\n",
                           "PUT / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n",
                           "PUT / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n",
                           "PUT / HTTP/1.1\r\nTransfer-Encoding: gzip\r\n\r\n",
                           "PUT / HTTP/1.1\r\nTransfer-Encoding: gzip, chunked\r\n\r\n",
                           "PUT / HTTP/1.1\r\nTransfer-Encoding: gzip\r\nTransfer-Encoding: chunked\r\n\r\n",
                           "GET /?wait=1&wait=2 HTTP/1.1\r\nConnection: close\r\n\r\n"}) {
    EXPECT_THAT(send_raw(text), StartsWith("HTTP/1.1 400 ")) << text;
  }
  EXPECT_THAT(send_raw("GET / HTTP/1.1\r\nX: " + std::string(100'000, 'x')), StartsWith("HTTP/1.1 431 "));
}

TEST_P(Http, AnEarlyRefusalReachesAClientThatIsStillSending) {
  serve([](HttpExchangePtr exchange) { exchange->read_whole_body(10, [](Buffer) { FAIL(); }); });
  const Buffer body = noise(20'000'000, 1);
  EXPECT_EQ(call({.method = "PUT", .target = "/", .body = body}).value().status, 413);
  const std::string waiting = send_raw("PUT / HTTP/1.1\r\nContent-Length: 11\r\nExpect: 100-continue\r\n\r\n");
  EXPECT_THAT(waiting, StartsWith("HTTP/1.1 413 "));
  EXPECT_THAT(send_raw("PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nc\r\n123456789012\r\n"),
              StartsWith("HTTP/1.1 413 "));
}

TEST_P(Http, AnUploadThatIsCutShortEndsInAnError) {
  std::vector<Result<Buffer>> pieces;
  serve([&](HttpExchangePtr exchange) {
    exchange->read_body(1000, [&, exchange](Result<Buffer> piece) { pieces.push_back(std::move(piece)); });
  });
  for (const char* rest : {"Content-Length: 9\r\n\r\nhalf", "Transfer-Encoding: chunked\r\n\r\n4\r\nhalf\r\n"}) {
    RawClient raw(loop, server->address());
    raw.send(std::string("PUT / HTTP/1.1\r\n") + rest);
    raw.socket.finish();
    ASSERT_TRUE(run_until(loop, [&] { return !pieces.empty(); }));
    EXPECT_FALSE(std::exchange(pieces, {}).front());
  }
}

TEST_P(Http, GivesWhatHasComeOfABodyWhenAskedNotToWait) {
  serve_and_hold();
  RawClient raw(loop, server->address());
  raw.send("PUT / HTTP/1.1\r\nContent-Length: 8\r\n\r\n");
  ASSERT_TRUE(run_until(loop, [&] { return !held.empty(); }));
  const auto read = [&](BodyWant want) {
    std::optional<std::string> text;
    held[0]->read_part(want, [&](Result<BodyPart> part) {
      text = std::string(as_text(part.value().bytes.view())) + (part->last ? "." : "");
    });
    EXPECT_TRUE(run_until(loop, [&] { return text.has_value(); }));
    return text;
  };
  EXPECT_EQ(read({100, 100, 1ms}), "");
  raw.send("half");
  EXPECT_EQ(read({100, 1}), "half");
  raw.send("rest");
  EXPECT_EQ(read({100, 100}), "rest.");
}

TEST_P(Http, IdleConnectionsGiveWayAndWaitingOnesDoNot) {
  options.max_connections = 4;
  serve([this](HttpExchangePtr exchange) {
    exchange->request().path.empty() ? exchange->respond({}) : held.push_back(std::move(exchange));
  });
  RawClient poll(loop, server->address());
  poll.send("GET /poll HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(run_until(loop, [&] { return !held.empty(); }));
  std::deque<RawClient> idle;
  for (int i = 0; i < 20; ++i) idle.emplace_back(loop, server->address()).send(i % 2 == 0 ? "GET / HT" : "");
  ASSERT_TRUE(run_until(loop, [&] { return std::ranges::count(idle, true, &RawClient::closed) >= 17; }));
  EXPECT_EQ(call({.target = "/"}).value().status, 200);
  held[0]->respond({.status = 204});
  EXPECT_TRUE(run_until(loop, [&] { return poll.has("204"); }));
}

TEST_P(Http, HoldsLongPollsAndNoticesTheirClientsGo) {
  serve_and_hold();
  int answered = 0;
  int gone = 0;
  for (int i = 0; i < 400; ++i) client->call({.target = "/"}, [&](auto answer) { answered += answer.has_value(); });
  ASSERT_TRUE(run_until(loop, [&] { return held.size() == 400; }));
  for (const HttpExchangePtr& exchange : held) exchange->on_gone([&] { ++gone; });
  for (int i = 0; i < 100; ++i) held[i]->respond({});
  ASSERT_TRUE(run_until(loop, [&] { return answered == 100; }));
  client.reset();
  EXPECT_TRUE(run_until(loop, [&] { return gone == 300; }));
}

TEST_P(Http, FetchesABodyOnlyAsFastAsItIsTaken) {
  const Buffer body = Buffer::copy_of(Bytes(200'000'000, 7));
  size_t given = 0;
  serve([&](HttpExchangePtr exchange) { exchange->respond({}, stream_of(body, 1'000'000, &given)); });
  RawClient stalled(loop, server->address());
  stalled.socket.set_reading(false);
  stalled.send("GET / HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(run_until(loop, [&] { return given > 0; }));
  run_for(loop, 200ms);
  EXPECT_LT(std::exchange(given, 0), body.size() / 2);
}

TEST_P(Http, AStreamedAnswerThatFailsIsNotTakenForWhole) {
  serve([](HttpExchangePtr exchange) {
    exchange->respond({}, {10, [exchange, calls = 0](const PieceCallback& give) mutable {
                             give(calls++ == 0 ? Result<Buffer>(noise(5, 1)) : fail("disk"));
                           }});
  });
  EXPECT_FALSE(call({.target = "/"}));
}

TEST_P(Http, ADroppedRequestIsAnswered500) {
  serve([](HttpExchangePtr) {});
  EXPECT_EQ(call({.target = "/"}).value().status, 500);
}

TEST_P(Http, BothSidesGiveUpOnSilence) {
  options.patience = 20ms;
  serve_and_hold();
  EXPECT_EQ(send_raw("GET / HTT"), "");
  EXPECT_FALSE(call({.target = "/", .patience = 20ms}));
}

TEST_P(Http, TakesALineBreakBeforeARequestAndAWholeUrl) {
  serve([](HttpExchangePtr exchange) {
    const HttpRequest& request = exchange->request();
    exchange->respond(HttpResponse::text(200, "text/plain", request.path.at(0) + request.query.at("q")));
  });
  for (const std::string start : {"\r\nGET /a?q=1", "GET HTTP://host:80/a?q=1"}) {
    EXPECT_THAT(send_raw(start + " HTTP/1.1\r\nConnection: close\r\n\r\n"), testing::EndsWith("\r\n\r\na1")) << start;
  }
}

TEST_P(Http, ACallOutlivesARestartOfTheServer) {
  serve_echo();
  ASSERT_TRUE(call({.target = "/"}));
  options.listen = server->address();
  server.reset();
  server = HttpServer::listen(loop, options, [](HttpExchangePtr exchange) { echo(exchange); }).value();
  EXPECT_TRUE(call({.target = "/"}));
  server.reset();
  EXPECT_THAT(call({.target = "/"}).error().message, HasSubstr("Connection refused"));
}

TEST_P(Http, SpeaksTlsOnlyToATrustedCertificateOfTheRightName) {
  const CertificateFile ours;
  const CertificateFile other;
  options.certificate_file = options.key_file = ours.path();
  serve_echo();
  const Buffer body = noise(5'000'000, 2);
  const auto put = [&](std::string_view host, const CertificateFile& trusted) {
    const auto url = fmt::format("https://{}:{}", host, parse_host_port(server->address())->port);
    client = HttpClient::create(loop, {.url = url, .ca_file = trusted.path()}).value();
    return call({.method = "PUT", .target = "/", .body = body});
  };
  EXPECT_FALSE(call({.target = "/"}));
  EXPECT_TRUE(put("localhost", ours).value().body_text() == as_text(body.view()));
  EXPECT_THAT(put("localhost", other).error().message, HasSubstr("certificate"));
  EXPECT_THAT(put("127.0.0.1", ours).error().message, HasSubstr("subject name"));
}

}  // namespace
}  // namespace relaymesh::io
