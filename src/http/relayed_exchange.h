#pragma once

#include "http/answer_observers.h"
#include "http/http_server.h"

namespace relaymesh::io {

/// An exchange whose client is not a socket of this server, but whatever stands behind two functions.
class RelayedExchange final : public HttpExchange, public std::enable_shared_from_this<RelayedExchange> {
 public:
  struct Client {
    /// Answers once, and never inside the call.
    std::function<void(BodyWant, PartCallback)> read;
    /// Runs once.
    std::function<void(HttpResponse, std::optional<StreamedBody>)> take_answer;
    /// May be empty.
    std::function<Buffer()> take_early_body;
  };

  RelayedExchange(Runtime& runtime, HttpRequest request, Client client)
      : runtime_(runtime), request_(std::move(request)), client_(std::move(client)) {}
  ~RelayedExchange() override;

  [[nodiscard]] const HttpRequest& request() const override { return request_; }
  void read_part(BodyWant want, PartCallback callback) override;
  Buffer take_early_body() override { return client_.take_early_body ? client_.take_early_body() : Buffer(); }
  void respond(HttpResponse response) override { answer(std::move(response), std::nullopt); }
  void respond(HttpResponse head, StreamedBody body) override { answer(std::move(head), std::move(body)); }
  void on_gone(Task task) override;
  void on_answer(std::function<void(int)> observer) override { observers_.add(std::move(observer)); }

  [[nodiscard]] bool is_answered() const { return answered_; }
  /// The client has gone.
  void leave();

 private:
  HttpExchangePtr shared() override { return shared_from_this(); }
  void answer(HttpResponse head, std::optional<StreamedBody> body);
  void leave_soon();

  Runtime& runtime_;
  HttpRequest request_;
  Client client_;
  bool answered_ = false;
  bool gone_ = false;
  PartCallback on_part_;
  Task on_gone_;
  AnswerObservers observers_;
};

/// Gives a relayed answer to the exchange that it was for.
inline void pass_on(HttpExchange& exchange, HttpResponse head, std::optional<StreamedBody> body) {
  body ? exchange.respond(std::move(head), std::move(*body)) : exchange.respond(std::move(head));
}

}  // namespace relaymesh::io
