#include "custody/custody.h"

#include "custody/inbox.h"
#include "custody/outbox.h"

namespace relaymesh::custody {
namespace {

constexpr Duration kTickInterval = 1s;

class GatewayCustody : public Custody {
 public:
  explicit GatewayCustody(Context context)
      : context_(std::move(context)), tick_timer_(context_.runtime, [this] { tick(); }) {}

  Status open(store::DiskPtr disk, std::shared_ptr<store::Segments> segments) {
    RM_ASSIGN(context_.store, store::Store::open(context_.runtime, std::move(disk), std::move(segments),
                                                 *context_.books, [this] { wake(); }));
    open_sessions();
    tick_timer_.set_after(kTickInterval);
    return {};
  }

  void set_map(network::MapPtr map, network::Credentials credentials) override {
    context_.map = std::move(map);
    context_.credentials = std::move(credentials);
    open_sessions();
    for (auto& [to, outbox] : outboxes_) outbox.sender().take_progress();
  }

  protocol::StreamSource& source_for(NodeId to) override { return outbox(to).sender(); }
  protocol::StreamSink& sink_for(NodeId from) override { return inbox(from).receiver(); }

  void displace() override {
    context_.displaced = true;
    wake();
  }

  [[nodiscard]] bool knows(NodeId to, std::string_view id) const override {
    const auto found = outboxes_.find(to);
    return found != outboxes_.end() && found->second.knows(id);
  }

  Outcome<std::unique_ptr<Upload>> begin_upload(NodeId to, Submission submission) override {
    if (context_.map->network.find_session(self(), to) == nullptr) return refuse_unknown_peer();
    return outbox(to).begin_upload(std::move(submission));
  }

  void submit(std::unique_ptr<Upload> upload, Duration wait, ReceiptReply reply) override {
    Outbox::submit(std::move(upload), context_.runtime.now() + wait, std::move(reply));
  }

  void receipt(NodeId to, std::string id, Duration wait, ReceiptReply reply) override {
    if (!outboxes_.contains(to)) return reply(refuse_unknown_peer());
    outbox(to).receipt(id, context_.runtime.now() + wait, std::move(reply));
  }

  void read(NodeId from, uint64_t seq, std::optional<crypto::Digest> previous_chain, Duration wait,
            Reply<std::unique_ptr<Download>> reply) override {
    if (!inboxes_.contains(from)) return reply(refuse_unknown_peer());
    inbox(from).read(seq, previous_chain, context_.runtime.now() + wait, std::move(reply));
  }

  Outcome<std::vector<BatchInfo>> list(NodeId from, uint64_t after) override {
    if (!inboxes_.contains(from)) return refuse_unknown_peer();
    return inbox(from).list(after);
  }

  void collect(NodeId from, uint64_t through, Reply<void> reply) override {
    if (!inboxes_.contains(from)) return reply(refuse_unknown_peer());
    inbox(from).collect(through, std::move(reply));
  }

  [[nodiscard]] std::optional<Fork> fork(NodeId to) const override {
    return outboxes_.contains(to) ? outboxes_.at(to).sender().fork() : std::nullopt;
  }

  void resolve(NodeId to, std::vector<std::string> resend, Reply<void> reply) override {
    if (!outboxes_.contains(to)) return reply(refuse_unknown_peer());
    if (const auto resolved = outbox(to).sender().resolve({resend.begin(), resend.end()}); !resolved)
      return reply(resolved);
    context_.reply_when_durable(std::move(reply));
  }

  [[nodiscard]] OutboxStats outbox_stats(NodeId to) const override {
    return outboxes_.contains(to) ? outboxes_.at(to).sender().stats() : OutboxStats{};
  }

  [[nodiscard]] InboxStats inbox_stats(NodeId from) const override {
    return inboxes_.contains(from) ? inboxes_.at(from).receiver().stats() : InboxStats{};
  }

  [[nodiscard]] DiskStats disk_stats() const override {
    const store::Store& store = *context_.store;
    return {.failure = store.failure(),
            .journal_bytes = store.journal_bytes(),
            .free_bytes = store.free_bytes(),
            .commits = store.commits()};
  }

 private:
  static tl::unexpected<Refusal> refuse_unknown_peer() {
    return refuse(Refusal::Code::kUnknownPeer, "the map has no such session with that bank");
  }

  [[nodiscard]] NodeId self() const { return context_.credentials.self; }
  Book& book(Side side, NodeId peer) { return context_.books->book(side, context_.map->network.node(peer).name); }

  Outbox& outbox(NodeId to) {
    if (const auto found = outboxes_.find(to); found != outboxes_.end()) return found->second;
    return outboxes_.try_emplace(to, context_, book(Side::kOutbox, to), to).first->second;
  }

  Inbox& inbox(NodeId from) {
    if (const auto found = inboxes_.find(from); found != inboxes_.end()) return found->second;
    return inboxes_.try_emplace(from, context_, book(Side::kInbox, from)).first->second;
  }

  /// Every session in the map has its side here, and so has one that has left the map but not the books.
  void open_sessions() {
    const network::Network& network = context_.map->network;
    for (const network::Session& session : network.sessions()) {
      if (session.from == self()) outbox(session.to);
      if (session.to == self()) inbox(session.from);
    }
    for (const Book& book : context_.books->all()) {
      const std::optional<NodeId> peer = network.find_node(book.peer());
      if (peer && book.side() == Side::kOutbox) outbox(*peer);
      if (peer && book.side() == Side::kInbox) inbox(*peer);
    }
  }

  void wake() {
    for (auto& [to, outbox] : outboxes_) outbox.wake();
    for (auto& [from, inbox] : inboxes_) inbox.wake();
  }

  void tick() {
    if (context_.failed()) return;
    tick_timer_.set_after(kTickInterval);
    const Options& options = context_.options;
    context_.books->age(context_.clock(), options.retention, std::max(options.retention, options.name_retention));
    context_.store->tidy();
    for (auto& [to, outbox] : outboxes_) outbox.sender().tick();
    for (auto& [from, inbox] : inboxes_) inbox.receiver().tick();
  }

  Context context_;
  std::map<NodeId, Outbox> outboxes_;
  std::map<NodeId, Inbox> inboxes_;
  Timer tick_timer_;
};

}  // namespace

Result<std::unique_ptr<Custody>> Custody::open(Runtime& runtime, store::DiskPtr disk, network::MapPtr map,
                                               network::Credentials credentials, Options options) {
  auto segments = std::make_shared<store::Segments>();
  RM_ASSIGN(std::unique_ptr<Books> books, Books::load(*disk, segments));
  const std::string& name = map->network.node(credentials.self).name;
  if (!books->owner().empty() && books->owner() != name) {
    return fail("{} belongs to {}, not to {}. Give each gateway a data directory of its own", disk->path_of("journal"),
                books->owner(), name);
  }
  books->set_owner(name);
  const Instant epoch = runtime.now() - books->clock();
  auto custody = std::make_unique<GatewayCustody>(Context{.runtime = runtime,
                                                          .options = options,
                                                          .map = std::move(map),
                                                          .credentials = std::move(credentials),
                                                          .books = std::move(books),
                                                          .epoch = epoch});
  RM_TRY(custody->open(std::move(disk), std::move(segments)));
  return custody;
}

}  // namespace relaymesh::custody
