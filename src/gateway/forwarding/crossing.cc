#include "gateway/forwarding/crossing.h"

namespace relaymesh::gateway {
namespace {

/// One request between two loops. Each member is used by one of them, which also lets go of it.
class Crossing : public std::enable_shared_from_this<Crossing> {
 public:
  Crossing(Workers& workers, size_t worker, Admitted request, std::shared_ptr<void> download)
      : workers_(workers), worker_(worker), near_(std::move(request)), download_(std::move(download)) {}

  void set_out(void (*serve)(Gateway&, Admitted)) {
    const io::HttpExchangePtr client = near_.exchange;
    early_body_ = client->take_early_body();
    client->on_gone([weak = weak_from_this()] {
      if (const auto self = weak.lock()) self->there([self] { self->leave(); });
    });
    // As when its shard closes. The worker hears of that before it does of the shard.
    client->on_answer([weak = weak_from_this()](int /*status*/) {
      const auto self = weak.lock();
      if (!self || !self->near_.exchange || self->workers_exist_.expired()) return;
      self->is_dismissed_ = true;
      self->there([self] { self->dismiss(); });
    });
    // The request does not change, and lasts until the worker has answered.
    workers_.tell(worker_,
                  [self = shared_from_this(), &request = client->request(), serve, reach = near_.admission->reach](
                      Gateway& gateway) { serve(gateway, self->stand_in(gateway.loop(), request, reach)); });
  }

 private:
  /// The control loop's hold on an answer that is streamed.
  struct Stream {
    Stream(std::shared_ptr<Crossing> crossing, std::shared_ptr<void> download)
        : crossing(std::move(crossing)), download(std::move(download)) {}
    Stream(const Stream&) = delete;
    Stream& operator=(const Stream&) = delete;
    ~Stream() {
      crossing->on_piece_ = nullptr;
      // The control loop drops its last tasks after the workers have gone.
      if (!crossing->workers_exist_.expired()) crossing->there([self = crossing] { self->next_piece_ = nullptr; });
    }

    std::shared_ptr<Crossing> crossing;
    std::shared_ptr<void> download;
  };

  template <typename F>
  void there(F task) {
    workers_.tell(worker_, [task = std::move(task)](Gateway&) mutable { task(); });
  }

  // On the worker.

  Admitted stand_in(io::EventLoop& loop, const io::HttpRequest& request, std::shared_ptr<const node::Reach> reach) {
    auto admission = std::make_shared<node::Admission>(node::Admission{.reach = std::move(reach)});
    const auto self = shared_from_this();
    const auto read = [self, &loop](io::BodyWant want, io::PartCallback callback) {
      self->read(loop, want, std::move(callback));
    };
    const auto take = [self, admission](io::HttpResponse head, std::optional<io::StreamedBody> body) {
      self->pass_answer(std::move(head), std::move(body), std::move(admission->detail));
    };
    auto exchange = std::make_shared<io::RelayedExchange>(loop, request, io::RelayedExchange::Client{read, take});
    far_ = exchange;
    return {std::move(exchange), std::move(admission)};
  }

  void read(io::EventLoop& loop, io::BodyWant want, io::PartCallback callback) {
    if (!early_body_.empty()) {
      return loop.post(
          [callback = std::move(callback), part = io::cut_part(early_body_, want)]() mutable { callback(part); });
    }
    on_part_ = std::move(callback);
    workers_.tell_control([self = shared_from_this(), want] { self->read_client(want); });
  }

  void leave() {
    if (const auto exchange = far_.lock()) exchange->leave();
  }

  void dismiss() {
    if (const auto exchange = far_.lock()) exchange->respond(no_owner());
  }

  void pass_answer(io::HttpResponse head, std::optional<io::StreamedBody> body, std::string detail) {
    if (body) next_piece_ = std::move(body->next);
    workers_.tell_control([self = shared_from_this(), head = std::move(head), detail = std::move(detail),
                           bytes = body ? std::optional(body->bytes) : std::nullopt]() mutable {
      self->answer_client(std::move(head), bytes, std::move(detail));
    });
  }

  void fetch_piece() {
    next_piece_([self = shared_from_this()](Result<Buffer> piece) {
      self->workers_.tell_control([self, piece = std::move(piece)] {
        if (self->on_piece_) std::exchange(self->on_piece_, nullptr)(piece);
      });
    });
  }

  // On the control loop.

  void read_client(io::BodyWant want) {
    near_.exchange->read_part(want, [weak = weak_from_this()](Result<io::BodyPart> part) {
      if (const auto self = weak.lock())
        self->there([self, part = std::move(part)] { std::exchange(self->on_part_, nullptr)(part); });
    });
  }

  void answer_client(io::HttpResponse head, std::optional<uint64_t> bytes, std::string detail) {
    const Admitted request = std::exchange(near_, {});
    std::shared_ptr<void> download = std::move(download_);
    if (!is_dismissed_) request.admission->detail = std::move(detail);
    if (!bytes) return request.exchange->respond(std::move(head));
    const auto stream = std::make_shared<Stream>(shared_from_this(), std::move(download));
    request.exchange->respond(std::move(head), {*bytes, [stream](io::PieceCallback give) {
                                                  const std::shared_ptr<Crossing> self = stream->crossing;
                                                  self->on_piece_ = std::move(give);
                                                  self->there([self] { self->fetch_piece(); });
                                                }});
  }

  Workers& workers_;
  const std::weak_ptr<const void> workers_exist_ = workers_.presence();
  const size_t worker_;

  // The control loop's.
  Admitted near_;
  std::shared_ptr<void> download_;
  io::PieceCallback on_piece_;
  bool is_dismissed_ = false;

  // The worker's.
  std::weak_ptr<io::RelayedExchange> far_;
  Buffer early_body_;
  io::PartCallback on_part_;
  std::function<void(io::PieceCallback)> next_piece_;
};

}  // namespace

void cross_to_worker(Workers& workers, size_t worker, Admitted request, void (*serve)(Gateway&, Admitted),
                     std::shared_ptr<void> download) {
  std::make_shared<Crossing>(workers, worker, std::move(request), std::move(download))->set_out(serve);
}

}  // namespace relaymesh::gateway
