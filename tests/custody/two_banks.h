#pragma once

#include <gmock/gmock.h>

#include "custody/custody.h"
#include "custody/fake_channel.h"
#include "support/simulated_disk.h"
#include "support/virtual_time.h"

namespace relaymesh::testing {

/// A session from "alpha" to "beta" on virtual time, with calls that run the clock until they are answered.
class TwoBanks {
 public:
  /// So few stay in memory that most tests meet archived names.
  static constexpr uint64_t kRecentNames = 2;
  static constexpr NodeId kAlpha{0};
  static constexpr NodeId kBeta{1};
  using Answer = custody::Outcome<std::optional<custody::Receipt>>;

  struct Bank {
    NodeId id;
    SimulatedDisk disk;
    custody::Options options;
    std::unique_ptr<custody::Custody> custody;
    uint64_t recent_names = kRecentNames;
    uint8_t key_generation = 0;
    /// The names of its events.
    std::vector<std::string> log;

    custody::Custody* operator->() const { return custody.get(); }
  };
  struct Batch {
    custody::BatchInfo info;
    Bytes bytes;
  };

  /// Both gateways run, and are connected.
  explicit TwoBanks(uint64_t seed = 1);

  static crypto::Identity key_of(NodeId id, uint8_t generation = 0);
  /// The same name and size give the same bytes, which do not compress.
  static Bytes content(std::string_view id, size_t size = 100);

  void kill(Bank& bank);
  Status start(Bank& bank);
  /// Kills the gateway, and starts it again with the disk as it is, or as in the image. It is not yet connected.
  void restart(Bank& bank);
  void restart(Bank& bank, const SimulatedDisk::Image& image);
  /// Opens a new channel, and lets the gateways catch up.
  void connect(Duration settle = 2s);

  /// Gives the next map to the gateways that run.
  void change_map(const std::function<void(network::Map&)>& change);
  void set_sessions(std::vector<network::Session> sessions);
  /// In good order: the old key is retired.
  void replace_key(Bank& bank);
  void revoke_former_keys(Bank& bank);

  void start_put(custody::Submission submission, ByteView bytes, Duration wait, custody::ReceiptReply reply);
  Answer put(custody::Submission submission, ByteView bytes, Duration wait = 60s);
  Answer put(const std::string& id, Duration wait = 60s) { return put({.id = id}, content(id), wait); }
  Answer put_sized(const std::string& id, size_t bytes, Duration wait = 60s) {
    return put({.id = id, .bytes = bytes}, content(id, bytes), wait);
  }
  /// Expects a receipt for each.
  void put_all(const std::vector<std::string>& ids);
  Answer receipt(const std::string& id, Duration wait = 60s);
  custody::Outcome<std::optional<Batch>> get(uint64_t seq, Duration wait = 0s,
                                             std::optional<crypto::Digest> previous_chain = std::nullopt);
  custody::Outcome<Bytes> read_rest(custody::Download& download);
  custody::Outcome<void> collect(uint64_t through);
  custody::Outcome<void> resolve(const std::vector<std::string>& resend);
  /// The names of all that can be read, in order. Expects each to have its `content`.
  std::vector<std::string> inbox();

  template <typename T>
  custody::Outcome<T> await(const std::function<void(custody::Reply<T>)>& call) {
    std::optional<custody::Outcome<T>> outcome;
    call([&](custody::Outcome<T> answer) { outcome = std::move(answer); });
    time.run_until([&] { return outcome.has_value(); }, 1h);
    RM_CHECK(outcome.has_value());
    return std::move(*outcome);
  }

  VirtualTime time;
  std::shared_ptr<network::Map> map;
  Bank alpha;
  Bank beta;
  std::unique_ptr<FakeChannel> channel;
  /// The channel of the session that the calls above are about.
  std::string in_channel;
};

MATCHER_P(IsRefused, code, "") {
  if (!arg) *result_listener << arg.error().message;
  return !arg && arg.error().code == code;
}
MATCHER_P(HasReceipt, seq, "") {
  if (!arg) *result_listener << arg.error().message;
  if (arg && *arg) *result_listener << "with seq " << (*arg)->seq;
  return arg && *arg && (*arg)->seq == static_cast<uint64_t>(seq);
}
/// A submission that is pending, or a read that found nothing newer.
MATCHER(IsNotYet, "") {
  if (!arg) *result_listener << arg.error().message;
  return arg && !*arg;
}

/// The value of an answer that must have one.
template <typename T>
T value_of(custody::Outcome<std::optional<T>> outcome) {
  std::optional<T> value = std::move(outcome).value();
  if (!value) throw std::runtime_error("the answer is empty");
  return std::move(*value);
}

std::vector<std::string> numbered(std::string_view prefix, size_t count);

}  // namespace relaymesh::testing
