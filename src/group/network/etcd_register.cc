#include "group/network/etcd_register.h"

#include <fmt/ranges.h>

#include <boost/json.hpp>
#include <map>
#include <set>
#include <utility>

#include "base/base64.h"
#include "group/network/etcd_endpoint.h"
#include "io/log.h"

namespace relaymesh::node {
namespace {

namespace json = boost::json;
using Value = group::Register::Value;

constexpr Duration kTryNextAfter = 200ms;
constexpr Duration kLookEvery = 5s;
const std::string kTransaction = "/v3/kv/txn";

const json::value* find(const json::value& document, std::string_view pointer) {
  json::error_code error;
  return document.find_pointer(pointer, error);
}

/// Null `text` is the empty value, which etcd leaves out.
Result<Bytes> decoded(const json::value* text) {
  if (text == nullptr) return Bytes();
  std::optional<Bytes> bytes = text->is_string() ? from_base64(text->get_string()) : std::nullopt;
  if (!bytes) return fail("etcd answered with a value that is not base64");
  return std::move(*bytes);
}

/// From the answer to a range request.
Result<Value> value_in(const json::value* range) {
  const json::value* pair = range != nullptr ? find(*range, "/kvs/0") : nullptr;
  if (pair == nullptr) return Value();
  return decoded(find(*pair, "/value"));
}

json::object swap_of(const std::string& key, const Value& expected, const Bytes& value) {
  json::object test{{"key", key}, {"result", "EQUAL"}, {"target", expected ? "VALUE" : "CREATE"}};
  if (expected) test["value"] = to_base64(*expected);
  if (!expected) test["create_revision"] = "0";
  const auto list_of = [](json::object item) { return json::array(1, json::value(std::move(item))); };
  return {{"compare", list_of(std::move(test))},
          {"success", list_of({{"request_put", json::object{{"key", key}, {"value", to_base64(value)}}}})},
          {"failure", list_of({{"request_range", json::object{{"key", key}}}})}};
}

Buffer body_of(const json::object& request) { return Buffer::copy_of(as_bytes(json::serialize(request))); }

class Etcd final : public EtcdRegister {
 public:
  Etcd(Runtime& runtime, std::string prefix, std::vector<std::unique_ptr<EtcdEndpoint>> endpoints,
       Duration give_up_after)
      : runtime_(runtime),
        give_up_after_(give_up_after),
        prefix_(std::move(prefix)),
        endpoints_(std::move(endpoints)),
        look_timer_(runtime, [this] { look(); }) {
    look_timer_.set_after(0s);
  }

  void get(std::string key, std::function<void(Result<Value>)> done) override {
    call("/v3/kv/range", {{"key", full_key(key)}}, [done = std::move(done)](const Result<json::value>& answer) {
      done(answer.and_then([](const json::value& range) { return value_in(&range); }));
    });
  }

  void swap(std::string key, Value expected, Bytes value, std::function<void(Result<bool>)> done) override {
    const json::object transaction = swap_of(full_key(key), expected, value);
    call(kTransaction, transaction,
         [value = std::move(value), done = std::move(done)](const Result<json::value>& answer) {
           done(answer.and_then([&](const json::value& outcome) -> Result<bool> {
             const json::value* succeeded = find(outcome, "/succeeded");
             if (succeeded != nullptr && *succeeded == true) return true;
             // It may have lost to itself: this sends it to other endpoints too, and libcurl again if a connection
             // breaks.
             RM_ASSIGN(const Value held, value_in(find(outcome, "/responses/0/response_range")));
             return held == value;
           }));
         });
  }

  [[nodiscard]] Condition condition() const override { return condition_; }

 private:
  using Done = EtcdEndpoint::Done;

  struct Call {
    std::string target;
    Buffer body;
    Done done;
    size_t first = 0;
    Instant deadline;
    size_t tries = 0;
    size_t failures = 0;
    std::string faults;
    std::unique_ptr<Timer> timer;
  };

  struct Look {
    size_t answers = 0;
    std::multiset<std::string> faults;
  };

  [[nodiscard]] std::string full_key(const std::string& key) const { return to_base64(as_bytes(prefix_ + key)); }

  void call(std::string target, const json::object& body, Done done) {
    const uint64_t id = ++last_id_;
    calls_[id] = {std::move(target), body_of(body), std::move(done), preferred_, runtime_.now() + give_up_after_};
    calls_[id].timer = std::make_unique<Timer>(runtime_, [this, id] { try_next(id); });
    try_next(id);
  }

  void try_next(uint64_t id) {
    Call& call = calls_.at(id);
    if (call.tries == endpoints_.size() || (call.tries > 0 && runtime_.now() >= call.deadline)) {
      return finish(id, fail("etcd does not answer{}", call.faults));
    }
    const size_t place = (call.first + call.tries++) % endpoints_.size();
    call.timer->set(call.tries == endpoints_.size() ? call.deadline : runtime_.now() + kTryNextAfter);
    endpoints_[place]->call(call.target, call.body, std::bind_front(&Etcd::on_answer, this, id, place));
  }

  void on_answer(uint64_t id, size_t place, const Result<json::value>& answer) {
    const auto found = calls_.find(id);
    if (found == calls_.end()) return;
    Call& call = found->second;
    if (answer) {
      preferred_ = place;
      return finish(id, answer);
    }
    call.faults += "; " + answer.error().message;
    if (++call.failures == endpoints_.size()) return finish(id, fail("etcd cannot be used{}", call.faults));
    if (call.tries < endpoints_.size()) try_next(id);
  }

  void finish(uint64_t id, const Result<json::value>& answer) {
    const Call call = std::move(calls_.extract(id).mapped());
    if (!look_ && answer.has_value() != condition_.problem.empty()) look_timer_.set_within(kTryNextAfter);
    call.done(answer);
  }

  /// Asks every endpoint for a swap that cannot succeed, since nothing writes its key. etcd checks the user, its role
  /// and the quota as for a claim's, and puts it through its log, but adds no revision.
  void look() {
    look_ = Look{};
    for (const auto& endpoint : endpoints_)
      endpoint->call(kTransaction, body_of(swap_of(full_key("probe"), Bytes{0}, {})),
                     std::bind_front(&Etcd::on_looked, this));
  }

  void on_looked(const Result<json::value>& answer) {
    ++look_->answers;
    if (!answer) look_->faults.insert(answer.error().message);
    if (look_->answers < endpoints_.size()) return;
    const std::multiset<std::string> faults = std::exchange(look_, std::nullopt)->faults;
    const std::string problem =
        faults.size() == endpoints_.size() ? fmt::format("etcd cannot be used; {}", fmt::join(faults, "; ")) : "";
    if (problem != condition_.problem)
      problem.empty() ? io::log_info("etcd_usable", {}) : io::log_warning("etcd_unusable", {{"reason", problem}});
    condition_ = {problem, faults.empty()};
    look_timer_.set_after(kLookEvery);
  }

  Runtime& runtime_;
  Duration give_up_after_;
  std::string prefix_;
  std::map<uint64_t, Call> calls_;
  std::vector<std::unique_ptr<EtcdEndpoint>> endpoints_;
  size_t preferred_ = 0;
  uint64_t last_id_ = 0;
  Condition condition_;
  std::optional<Look> look_;  ///< While one is under way.
  Timer look_timer_;
};

}  // namespace

Result<std::unique_ptr<EtcdRegister>> EtcdRegister::create(io::EventLoop& loop, Runtime& clock,
                                                           const EtcdSettings& settings, Duration give_up_after) {
  if (settings.urls.empty()) return fail("`group.etcd` lists no URL");
  std::vector<std::unique_ptr<EtcdEndpoint>> endpoints;
  for (const std::string& url : settings.urls) {
    RM_ASSIGN(endpoints.emplace_back(), EtcdEndpoint::create(loop, settings, url, give_up_after));
  }
  return std::make_unique<Etcd>(clock, settings.prefix, std::move(endpoints), give_up_after);
}

}  // namespace relaymesh::node
