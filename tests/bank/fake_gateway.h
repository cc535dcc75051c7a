#pragma once

#include <map>
#include <set>

#include "bank/client/client.h"
#include "http/http_server.h"

namespace relaymesh::bank {

/// Serves as much of a gateway's API as the hot folders use, for one peer, with whatever faults a test sets. A test
/// touches the members only between its client's calls.
class FakeGateway {
 public:
  struct Batch {
    std::string id;
    std::string bytes;
    std::string name;

    bool operator==(const Batch&) const = default;
  };
  struct Refusal {
    int status = 0;
    std::string code;
  };

  FakeGateway();
  FakeGateway(const FakeGateway&) = delete;
  FakeGateway& operator=(const FakeGateway&) = delete;
  ~FakeGateway();

  [[nodiscard]] Client client() const;

  std::vector<Batch> outbox;
  size_t receipted = 0;
  size_t forgotten = 0;
  uint64_t name_retention_seconds = 604800;
  /// By id, for submissions.
  std::map<std::string, Refusal> refusals;
  /// The only one that the map knows, if a test sets it. No earlier firm is remembered, as on an empty disk.
  std::string peer_key;
  /// If there are any, the session is forked.
  std::set<std::string> in_doubt;
  /// When a fork was resolved.
  std::vector<Batch> dropped;
  std::string epoch = "first";
  bool has_unlisted_drops = false;
  boost::json::array perhaps_dropped;
  std::string peer_epoch = "first";

  std::vector<Batch> inbox;
  uint64_t collected = 0;
  /// The batches through this one are gone.
  uint64_t expired = 0;
  /// While this is past `collected`, the session is stopped, as on a backup too old to be compared.
  uint64_t awaited = 0;
  /// It then says neither that there is nothing newer, nor how far is collected.
  bool catching_up = false;
  /// Part of every chain, so that changing it is a rollback.
  std::string history = "first";
  /// The connection breaks half way through this batch.
  uint64_t broken_seq = 0;
  /// If not, it has no requests for many batches, as in 0.3.3.
  bool serves_many = true;
  /// Changes any answer, as a proxy might.
  std::function<void(const io::HttpRequest&, io::HttpResponse&)> tamper;

 private:
  void handle(const io::HttpExchangePtr& exchange);
  void respond(io::HttpExchange& exchange, io::HttpResponse response) const;
  /// Zero if it is unknown.
  [[nodiscard]] size_t seq_of(std::string_view id) const;
  [[nodiscard]] io::HttpResponse find(const boost::json::array& ids) const;
  [[nodiscard]] crypto::Digest sent_chain(uint64_t seq) const;
  [[nodiscard]] io::HttpResponse receipts(uint64_t after) const;
  [[nodiscard]] io::HttpResponse list(uint64_t after) const;
  io::HttpResponse collect(const boost::json::value& body);
  io::HttpResponse submit(const std::string& id, const io::HttpHeaders& headers, std::string_view bytes);
  io::HttpResponse submit_many(const io::HttpRequest& request, ByteView body);
  [[nodiscard]] io::HttpResponse receipt(const std::string& id) const;
  [[nodiscard]] io::HttpResponse fork() const;
  void read(io::HttpExchange& exchange, uint64_t seq) const;

  [[nodiscard]] std::string chain(uint64_t seq) const { return history + std::to_string(seq); }

  io::LoopThread thread_;
  std::unique_ptr<io::HttpServer> server_;
};

}  // namespace relaymesh::bank
