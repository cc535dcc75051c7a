#include "http/relayed_exchange.h"

namespace relaymesh::io {

RelayedExchange::~RelayedExchange() { answer(dropped(), std::nullopt); }

void RelayedExchange::read_part(BodyWant want, PartCallback callback) {
  RM_CHECK(!on_part_);
  if (answered_) return;
  on_part_ = std::move(callback);
  if (gone_) return leave_soon();
  client_.read(want, [weak = weak_from_this()](Result<BodyPart> part) {
    const auto self = weak.lock();
    if (self && self->on_part_) std::exchange(self->on_part_, nullptr)(std::move(part));
  });
}

void RelayedExchange::on_gone(Task task) {
  if (answered_) return;
  on_gone_ = std::move(task);
  if (gone_) leave_soon();
}

void RelayedExchange::leave() {
  const auto self = shared_from_this();
  gone_ = true;
  if (on_part_) std::exchange(on_part_, nullptr)(fail("the client has gone"));
  if (on_gone_) std::exchange(on_gone_, nullptr)();
}

void RelayedExchange::leave_soon() {
  runtime_.schedule(runtime_.now(), [self = shared_from_this()] { self->leave(); });
}

void RelayedExchange::answer(HttpResponse head, std::optional<StreamedBody> body) {
  if (std::exchange(answered_, true)) return;
  // These may hold the last reference to this exchange, on which the caller may still rely.
  if (on_part_ || on_gone_) {
    runtime_.schedule(runtime_.now(), [a = std::exchange(on_part_, {}), b = std::exchange(on_gone_, {})] {});
  }
  observers_.tell(head.status);
  pass_kept_to(head);
  std::exchange(client_, {}).take_answer(std::move(head), std::move(body));
}

}  // namespace relaymesh::io
