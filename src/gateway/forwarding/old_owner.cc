#include "gateway/forwarding/old_owner.h"

#include "gateway/api/properties.h"
#include "http/multipart.h"

namespace relaymesh::gateway {
namespace {

/// Looks at the headers of each batch of a request.
struct Screen {
  group::MemberId owner = 0;
  DroppedProperties dropped;
  /// Nothing unless the batches are the parts of its body.
  std::optional<io::MultipartReader> parts;

  [[nodiscard]] Status refusal() const {
    return fail("a batch can have no expiry or properties until member {} runs a release after 0.6.0", owner);
  }

  Status take_head(const io::HttpHeaders& headers) {
    if (headers.find("Batch-Expires") || headers.find(kPropertiesHeader)) return refusal();
    dropped.compare(incidental_properties(headers), {});
    return {};
  }

  Status begin(const io::HttpRequest& request) {
    if (request.parameter("details")) return refusal();
    if (request.method == "PUT") return take_head(request.headers);
    const io::MultipartReader::Listener listener{std::bind_front(&Screen::take_head, this),
                                                 [](ByteView) { return Status(); }, [] { return Status(); }};
    RM_ASSIGN(parts, io::MultipartReader::create(request.headers.find("Content-Type").value_or(""), listener));
    return {};
  }
};

void refuse_screened(io::HttpExchange& exchange, const Error& error) {
  exchange.respond(io::HttpResponse::error(400, "bad_request", error.message));
}

}  // namespace

std::optional<Admitted> screen_for_old_owner(Runtime& runtime, group::MemberId owner, const Admitted& request) {
  const io::HttpExchangePtr& outer = request.exchange;
  const auto screen = std::make_shared<Screen>();
  screen->owner = owner;
  if (const Status passes = screen->begin(outer->request()); !passes) {
    refuse_screened(*outer, passes.error());
    return std::nullopt;
  }
  const auto read = [screen, outer](io::BodyWant want, io::PartCallback callback) {
    outer->read_part(want, [screen, weak = std::weak_ptr(outer), callback = std::move(callback)](auto part) {
      const Status passes = part && screen->parts ? screen->parts->add(part->bytes.view()) : Status();
      if (passes) return callback(std::move(part));
      if (const io::HttpExchangePtr asked = weak.lock()) refuse_screened(*asked, passes.error());
    });
  };
  const auto take = [screen, outer](io::HttpResponse head, std::optional<io::StreamedBody> body) {
    const io::HttpHeaders notice = head.status < 300 ? screen->dropped.headers() : io::HttpHeaders();
    for (const auto& [name, value] : notice.fields) head.headers.add(name, value);
    io::pass_on(*outer, std::move(head), std::move(body));
  };
  const auto inner =
      std::make_shared<io::RelayedExchange>(runtime, outer->request(), io::RelayedExchange::Client{read, take});
  outer->on_gone([weak = std::weak_ptr(inner)] {
    if (const auto passed = weak.lock()) passed->leave();
  });
  outer->on_answer([weak = std::weak_ptr(inner)](int /*status*/) {
    if (const auto passed = weak.lock()) passed->respond(no_owner());
  });
  return Admitted{inner, request.admission};
}

}  // namespace relaymesh::gateway
