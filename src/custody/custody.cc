#include "custody/custody.h"

#include "custody/history/archiver.h"
#include "custody/history/duplicator.h"
#include "custody/history/name_search.h"
#include "custody/history/vault_keeper.h"
#include "custody/inbox/inbox.h"
#include "custody/loaded_store.h"
#include "custody/outbox/outbox.h"
#include "custody/room/room.h"
#include "protocol/lanes/demultiplexer.h"
#include "protocol/lanes/multiplexer.h"

namespace relaymesh::custody {
namespace {

constexpr Duration kTickInterval = 1s;
/// Several times what a step takes, so that a backlog of expiries leaves most of the loop to batches.
constexpr Duration kAgeingPause = 10ms;

class GatewayCustody : public Custody {
 public:
  explicit GatewayCustody(StoreContext context)
      : context_(std::move(context)),
        archiver_(context_, [this] { archiver_.tend_books(); }),
        age_timer_(context_.runtime, [this] { age(); }),
        grant_timer_(context_.runtime,
                     [this] {
                       for (const Task& task : std::exchange(context_.awaiting_grant, {})) task();
                     }),
        tick_timer_(context_.runtime, [this] { tick(); }) {
    context_.archiver = &archiver_;
  }
  ~GatewayCustody() override {
    context_.budgets().stores -= std::erase(context_.commons->stores, &context_);
    for (OldestCopies& copies : context_.commons->oldest) copies.forget();
    publish_findings(*context_.commons);
  }

  void open(LoadedStore loaded) {
    has_peer_ = std::move(loaded.has_peer);
    context_.store = std::make_unique<store::Store>(
        context_.runtime, std::move(loaded.disk), std::move(loaded.seat), std::move(loaded.start), *context_.books,
        [this] { report_trouble(); }, context_.budgets().recent_bytes);
    context_.commons->stores.push_back(&context_);
    ++context_.budgets().stores;
    if (context_.commons->ask_for_room) context_.grant.limit = 0;
    context_.lasting_bytes = context_.books->lasting_bytes();
    context_.books->shelf().on_failure([this](const Error& error) { context_.store->fail_to_read(error); });
    open_sessions();
    tick_timer_.set_after(kTickInterval);
  }

  void set_map(network::MapPtr map, network::Credentials credentials) override {
    context_.map = std::move(map);
    context_.credentials = std::move(credentials);
    open_sessions();
  }

  void on_event(std::function<void(const Event&)> listener) override {
    context_.on_event = std::move(listener);
    report_damage();
    if (context_.store->disk()->is_durable()) return;
    context_.on_event(
        {.level = Event::Level::kWarning,
         .name = "store_not_durable",
         .reason = "the store is in memory, so a reboot loses batches that have receipts. Put data_dir on a disk"});
  }

  void on_stored(std::function<void(NodeId)> listener) override { on_stored_ = std::move(listener); }

  void set_isolation_test(std::function<bool()> is_isolated) override { context_.is_isolated = std::move(is_isolated); }

  protocol::StreamSource& source_for(NodeId to) override { return multiplexer(to); }
  protocol::StreamSink& sink_for(NodeId from) override { return demultiplexer(from); }

  void displace() override {
    context_.displaced = true;
    wake();
  }

  void hold_space(Task held) override {
    holds_space_ = true;
    // What is already on its way out is then no longer in the journal.
    context_.store->when_durable(std::move(held));
  }
  void release_space() override { holds_space_ = false; }
  void set_lasting_file_bytes(uint64_t bytes) override { context_.budgets().lasting_file_bytes = bytes; }

  void set_grant(const store::Grant& grant) override {
    context_.grant = grant;
    if (!context_.awaiting_grant.empty()) grant_timer_.set_within(0us);
  }
  [[nodiscard]] store::Yield yield() const override { return {retained_bytes_, context_.store->returning_bytes()}; }
  [[nodiscard]] uint64_t batch_bytes() const override {
    uint64_t bytes = 0;
    for (const Book& book : context_.books->all()) bytes += book.bytes().used();
    return bytes - context_.books->shared_bytes().excess().bytes;
  }

  [[nodiscard]] std::vector<NodeId> outbox_peers() const override { return outbox_peers_; }
  [[nodiscard]] std::vector<NodeId> inbox_peers() const override { return inbox_peers_; }
  [[nodiscard]] std::vector<ChannelId> inboxes_left_in_doubt() const override {
    std::vector<ChannelId> doubted;
    for (const auto& [from, inbox] : inboxes_) {
      if (inbox.receiver().may_lack_batches()) doubted.push_back(from);
    }
    return doubted;
  }
  [[nodiscard]] uint64_t label_format() const override {
    uint64_t format = kPlainLabels;
    for (const Book& book : context_.books->all()) format = std::max(format, book.label_format());
    return format;
  }
  [[nodiscard]] std::vector<std::string> named_channels(NodeId peer, Side side) const override {
    const auto found = named_channels_.find({peer, side});
    return found != named_channels_.end() ? found->second : std::vector<std::string>();
  }

  void prefetch(const ChannelId& peer, const Lookup& lookup, Task then) override {
    if (lookup.received && (lookup.count > 0 || !lookup.ids.empty()) && inboxes_.contains(peer))
      then = [&inbox = inboxes_.at(peer), then = std::move(then)] { inbox.await_agreement(then); };
    std::vector<Stretch> stretches;
    const auto locate = [&](const History& history) {
      for (const std::string& id : lookup.ids) history.locate(id, stretches);
      if (lookup.count > 0 && lookup.after < history.archived())
        history.locate(lookup.after, lookup.after + lookup.count + History::kProofReach, stretches);
    };
    if (lookup.sent && outboxes_.contains(peer)) locate(outboxes_.at(peer).book().chain());
    if (lookup.received && inboxes_.contains(peer)) locate(inboxes_.at(peer).book().chain());
    read_ahead(context_.runtime, std::move(stretches), lifetime_.guard(std::move(then)));
  }

  void confirm(const ChannelId& peer, Side side, Reply<void> reply) override {
    // A group's members fence each other.
    if (context_.options.is_member) return reply({});
    if (const Outcome<void> linked = context_.check_in_touch(); !linked) return reply(linked);
    if (side == Side::kOutbox && outboxes_.contains(peer)) return outbox(peer).sender().confirm(std::move(reply));
    if (side == Side::kInbox && inboxes_.contains(peer)) return inbox(peer).receiver().confirm(std::move(reply));
    reply({});
  }

  [[nodiscard]] Briefing briefing() const override {
    Briefing briefing;
    for (const auto& [to, outbox] : outboxes_) {
      if (!outbox.sender().is_settled()) continue;
      briefing.outboxes[to] = outbox.sender().largest_batch();
      briefing.label_formats[to] = outbox.sender().receivers_label_format();
    }
    for (const auto& [from, inbox] : inboxes_) {
      if (inbox.receiver().is_settled()) briefing.inboxes.insert(from);
    }
    return briefing;
  }

  void take_briefing(const Briefing& briefing) override {
    for (auto& [to, outbox] : outboxes_) {
      if (briefing.outboxes.contains(to)) outbox.sender().take_as_settled(briefing.outboxes.at(to));
      if (briefing.label_formats.contains(to)) outbox.sender().presume_label_format(briefing.label_formats.at(to));
    }
    for (auto& [from, inbox] : inboxes_) {
      if (briefing.inboxes.contains(from)) inbox.receiver().take_as_settled();
    }
  }

  [[nodiscard]] bool knows(const ChannelId& to, std::string_view id) const override {
    const auto found = outboxes_.find(to);
    return found != outboxes_.end() && found->second.knows(id);
  }

  Outcome<std::unique_ptr<Upload>> begin_upload(const ChannelId& to, Submission submission) override {
    if (!outboxes_.contains(to)) return refuse_unknown(to);
    return outbox(to).begin_upload(std::move(submission));
  }

  Outcome<std::unique_ptr<Upload>> begin_shared(const ChannelId& to, Submission submission) override {
    if (!outboxes_.contains(to)) return refuse_unknown(to);
    const auto other = std::ranges::find_if(outboxes_, [&](const auto& entry) {
      return entry.first.name == to.name && entry.second.find_to_share(submission);
    });
    return outbox(to).begin_shared(std::move(submission), other != outboxes_.end() ? &other->second : nullptr);
  }

  std::shared_ptr<void> expect_unnamed(const ChannelId& to) override {
    return outboxes_.contains(to) ? outbox(to).expect_unnamed() : nullptr;
  }

  void submit(std::unique_ptr<Upload> upload, const Wait& wait, ReceiptReply reply) override {
    Outbox::submit(std::move(upload), wait.from(context_.runtime.now()), std::move(reply));
  }

  void submit_all(std::vector<std::unique_ptr<Upload>> uploads, const Wait& wait, VerdictsReply reply) override {
    Outbox::submit_all(std::move(uploads), wait.from(context_.runtime.now()), std::move(reply));
  }

  bool submit_run(const ChannelId& to, std::span<const WholeBatch> batches, const Wait& wait,
                  VerdictsReply reply) override {
    return outboxes_.contains(to) &&
           outbox(to).submit_run(batches, wait.from(context_.runtime.now()), std::move(reply));
  }

  void when_uncrowded(Task task) override {
    if (!context_.store->crowded()) return task();
    context_.store->when_uncrowded(lifetime_.guard([this, task = std::move(task)] { when_uncrowded(task); }));
  }

  void receipts(const ChannelId& to, uint64_t after, const Wait& wait, Reply<std::vector<Receipt>> reply) override {
    if (!outboxes_.contains(to)) return reply(refuse_unknown(to));
    outbox(to).receipts(after, wait.from(context_.runtime.now()), std::move(reply));
  }

  void receipt(const ChannelId& to, std::string id, const Wait& wait, ReceiptReply reply) override {
    if (!outboxes_.contains(to)) return reply(refuse_unknown(to));
    outbox(to).receipt(id, wait.from(context_.runtime.now()), std::move(reply));
  }

  void withdraw(const ChannelId& to, std::string id, const Wait& wait, ReceiptReply reply) override {
    if (!outboxes_.contains(to)) return reply(refuse_unknown(to));
    outbox(to).withdraw(id, wait.from(context_.runtime.now()), std::move(reply));
  }

  [[nodiscard]] Outcome<std::vector<SentBatch>> list_sent(const ChannelId& to, uint64_t after) const override {
    return outboxes_.contains(to) ? outboxes_.at(to).list(after) : refuse_unknown(to);
  }

  [[nodiscard]] std::vector<crypto::Digest> dropped(const ChannelId& to, std::string_view id) const override {
    return outboxes_.contains(to) ? outboxes_.at(to).dropped(id) : std::vector<crypto::Digest>();
  }

  [[nodiscard]] std::vector<std::string> perhaps_dropped(const ChannelId& to, std::string_view id) const override {
    return outboxes_.contains(to) ? outboxes_.at(to).sender().perhaps_dropped(id) : std::vector<std::string>();
  }

  [[nodiscard]] Outcome<SentBatch> find_sent(const ChannelId& to, std::string_view id) const override {
    return outboxes_.contains(to) ? outboxes_.at(to).find(id) : refuse_unknown(to);
  }

  void read(const ChannelId& from, uint64_t seq, std::optional<crypto::Digest> previous_chain, const Wait& wait,
            Reply<std::unique_ptr<Download>> reply) override {
    if (!inboxes_.contains(from)) return reply(refuse_unknown(from));
    inbox(from).read(seq, previous_chain, wait.from(context_.runtime.now()), std::move(reply));
  }

  Outcome<std::vector<BatchInfo>> list(const ChannelId& from, uint64_t after) override {
    if (!inboxes_.contains(from)) return refuse_unknown(from);
    return inbox(from).list(after);
  }

  [[nodiscard]] Outcome<BatchInfo> find_received(const ChannelId& from, std::string_view id) const override {
    return inboxes_.contains(from) ? inboxes_.at(from).find(id) : refuse_unknown(from);
  }

  [[nodiscard]] Outcome<Receipt> proof(const ChannelId& from, uint64_t seq) const override {
    return inboxes_.contains(from) ? inboxes_.at(from).proof(seq) : refuse_unknown(from);
  }

  [[nodiscard]] Outcome<Cursor> collection(const ChannelId& from) override {
    return inboxes_.contains(from) ? inbox(from).collection() : refuse_unknown(from);
  }

  Outcome<void> check_read(const ChannelId& from, const Cursor& read) override {
    return inboxes_.contains(from) ? inbox(from).check_read(read) : refuse_unknown(from);
  }

  void collect(const ChannelId& from, uint64_t through, Reply<void> reply) override {
    if (!inboxes_.contains(from)) return reply(refuse_unknown(from));
    inbox(from).collect(through, std::move(reply));
  }

  CollectorLease& collector_lease(const ChannelId& from) override { return inbox(from).lease(); }

  void search(const ChannelId& peer, Side side, const Sought& sought, SearchDeadline deadline,
              std::function<void(Namesakes)> reply) override {
    if (side == Side::kOutbox && outboxes_.contains(peer)) return outbox(peer).search(sought, deadline, reply);
    if (side == Side::kInbox && inboxes_.contains(peer))
      return search_book(context_, inbox(peer).book(), sought, deadline, reply);
    reply({});
  }

  void all_receipts(const ChannelId& peer, bool sent, ReceiptCursor after, const ReceiptFilter& filter,
                    Reply<ReceiptPage> reply) override {
    if (!(sent ? outboxes_.contains(peer) : inboxes_.contains(peer))) return reply(ReceiptPage{});
    vault_keeper(sent ? Side::kOutbox : Side::kInbox, peer)
        .read(after, filter, sent ? outbox(peer).sender().receipted() : inbox(peer).receiver().showable(),
              std::move(reply));
  }

  [[nodiscard]] std::optional<Fork> fork_page(const ChannelId& to, uint64_t after, size_t most) const override {
    return outboxes_.contains(to) ? outboxes_.at(to).sender().fork(after, most) : std::nullopt;
  }

  void resolve(const ChannelId& to, std::vector<std::string> resend, Reply<void> reply) override {
    if (!outboxes_.contains(to)) return reply(refuse_unknown(to));
    outbox(to).sender().resolve({resend.begin(), resend.end()}, std::move(reply));
  }

  void final_statement(const ChannelId& peer, Side side, std::optional<uint64_t> through,
                       Reply<std::string> reply) override {
    if (!(side == Side::kOutbox ? outboxes_.contains(peer) : inboxes_.contains(peer)))
      return reply(refuse_unknown(peer));
    if (side == Side::kInbox) return inbox(peer).receiver().final_statement(through, std::move(reply));
    // The answer brings the newest collection, and shows that no clone has gone further.
    Sender& sender = outbox(peer).sender();
    if (const Outcome<std::string> early = sender.final_statement(); !early) return reply(early);
    sender.confirm([&sender, reply = std::move(reply)](const Outcome<void>& confirmed) {
      reply(confirmed.and_then([&] { return sender.final_statement(); }));
    });
  }

  std::vector<Extent> take_changed_extents() override {
    std::vector<Extent> extents;
    for (auto& [to, outbox] : outboxes_) {
      Sender& sender = outbox.sender();
      if (const auto lowest = sender.tide().take(sender.durable(), outbox.book().chain().base().seq))
        extents.push_back({to, Side::kOutbox, sender.durable(), *lowest, outbox.book().chain().base().seq});
    }
    for (auto& [from, inbox] : inboxes_) {
      const uint64_t collected = inbox.receiver().synced_collection();
      if (const auto lowest = inbox.receiver().tide().take(collected))
        extents.push_back({from, Side::kInbox, collected, *lowest});
    }
    return extents;
  }

  [[nodiscard]] std::vector<BatchInfo> list_synced(const ChannelId& to, uint64_t after) const override {
    return outboxes_.contains(to) ? outboxes_.at(to).list_synced(after) : std::vector<BatchInfo>();
  }

  [[nodiscard]] OutboxStats outbox_stats(const ChannelId& to) const override {
    return outboxes_.contains(to) ? outboxes_.at(to).sender().stats() : OutboxStats{};
  }

  [[nodiscard]] InboxStats inbox_stats(const ChannelId& from) const override {
    return inboxes_.contains(from) ? inboxes_.at(from).stats() : InboxStats{};
  }

  [[nodiscard]] DiskStats disk_stats() const override {
    const store::Store& store = *context_.store;
    const Options& options = context_.options;
    const Totals& spool = context_.books->totals(Side::kOutbox);
    const Totals& inbox = context_.books->totals(Side::kInbox);
    return {.failure = store.failure(),
            .shortage = store.shortage(),
            .durable = store.disk()->is_durable(),
            .journal_bytes = store.journal_bytes(),
            .free_bytes = store.free_bytes(),
            .commits = store.commits(),
            .spool_names = {spool.names, options.max_names},
            .inbox_names = {inbox.names, options.max_names},
            .spool_bytes = {spool.uncollected_bytes() + spool.extra_bytes, options.spool_bytes},
            .inbox_bytes = {inbox.uncollected_bytes() + inbox.extra_bytes, options.inbox_bytes}};
  }

 private:
  static tl::unexpected<Refusal> refuse_unknown(const ChannelId& id) {
    if (!id.name.empty()) return refuse(Refusal::Code::kUnknownChannel, "the map has no such channel with that bank");
    return refuse(Refusal::Code::kUnknownPeer, "the map has no such session with that bank");
  }

  [[nodiscard]] NodeId self() const { return context_.credentials.self; }
  [[nodiscard]] PeerChannel name_of(const ChannelId& id) const {
    return {context_.map->network.node(id.peer).name, id.name};
  }
  Book& book(Side side, const ChannelId& peer) { return context_.books->book({side, name_of(peer)}); }

  Outbox& outbox(const ChannelId& to) {
    if (const auto found = outboxes_.find(to); found != outboxes_.end()) return found->second;
    return outboxes_.try_emplace(to, context_, context_.books->outbox(name_of(to))).first->second;
  }

  Inbox& inbox(const ChannelId& from) {
    if (const auto found = inboxes_.find(from); found != inboxes_.end()) return found->second;
    return inboxes_
        .try_emplace(from, context_, context_.books->inbox(name_of(from)),
                     [this, peer = from.peer] { on_stored_(peer); })
        .first->second;
  }

  VaultKeeper vault_keeper(Side side, const ChannelId& peer) {
    return {context_, book(side, peer),
            side == Side::kOutbox ? outbox(peer).sender().notary() : inbox(peer).receiver().notary()};
  }

  protocol::Multiplexer& multiplexer(NodeId to) {
    const auto [found, is_new] = multiplexers_.try_emplace(to, context_.runtime);
    if (is_new) found->second.set_source("", &outbox(to).sender());
    return found->second;
  }

  protocol::Demultiplexer& demultiplexer(NodeId from) {
    const auto [found, is_new] = demultiplexers_.try_emplace(from, context_.runtime, context_.budgets().parking);
    if (is_new) found->second.set_sink("", &inbox(from).receiver());
    return found->second;
  }

  void open_channel(Side side, const ChannelId& id) { side == Side::kOutbox ? void(outbox(id)) : void(inbox(id)); }

  [[nodiscard]] bool serves(NodeId peer) const {
    return context_.options.serves(peer) && has_peer_(context_.map->network.node(peer).name);
  }

  [[nodiscard]] std::optional<NodeId> find_peer(std::string_view name) const {
    const std::optional<NodeId> peer = context_.map->network.find_node(name);
    return peer && serves(*peer) ? peer : std::nullopt;
  }

  template <typename Boxes>
  typename Boxes::iterator find_in(Boxes& boxes, const PeerChannel& name) const {
    const std::optional<NodeId> peer = find_peer(name.peer);
    return peer ? boxes.find({*peer, name.channel}) : boxes.end();
  }

  /// Every channel in the map has its side here, and so has one that has left the map but not the books. An inbox
  /// that has a tombstone has too, since this disk may be from before it began.
  void open_sessions() {
    const network::Network& network = context_.map->network;
    for (const network::Session& session : network.sessions()) {
      if (session.from != self() && session.to != self()) continue;
      const Side side = session.from == self() ? Side::kOutbox : Side::kInbox;
      const NodeId peer = session.from == self() ? session.to : session.from;
      if (!serves(peer)) continue;
      open_channel(side, peer);
      for (const std::string& name : session.channels) open_channel(side, {peer, name});
    }
    for (const Book& book : context_.books->all()) {
      if (const auto peer = find_peer(book.peer())) open_channel(book.side(), {*peer, book.channel()});
    }
    for (const network::Tombstone& ended : context_.map->tombstones) {
      if (ended.to != self() || !serves(ended.from)) continue;
      open_channel(Side::kInbox, ended.from);
      open_channel(Side::kInbox, {ended.from, ended.channel});
    }
    context_.receives =
        context_.options.is_member || std::ranges::count(network.sessions(), self(), &network::Session::to) > 0;
    publish_findings(*context_.commons);
    outbox_peers_.clear();
    inbox_peers_.clear();
    named_channels_.clear();
    const auto known = pool_acquaintance();
    for (auto& [to, outbox] : outboxes_) {
      outbox.sender().set_map_status(follow_map(Side::kOutbox, to, known.at({to.peer, Side::kOutbox})));
      list_in_sight(Side::kOutbox, to);
      if (to.name.empty()) continue;
      multiplexer(to.peer).set_source(to.name, session_of(Side::kOutbox, to) != nullptr ? &outbox.sender() : nullptr);
    }
    for (auto& [from, inbox] : inboxes_) {
      inbox.receiver().set_map_status(follow_map(Side::kInbox, from, known.at({from.peer, Side::kInbox})));
      list_in_sight(Side::kInbox, from);
      if (from.name.empty()) continue;
      demultiplexer(from.peer).set_sink(from.name,
                                        session_of(Side::kInbox, from) != nullptr ? &inbox.receiver() : nullptr);
    }
    // Who a peer is, and that it has left, must be known after a crash.
    context_.store->when_durable([] {});
  }

  /// Null unless the map has that channel.
  [[nodiscard]] const network::Session* session_of(Side side, const ChannelId& id) const {
    const network::Network& network = context_.map->network;
    const network::Session* session =
        side == Side::kOutbox ? network.find_session(self(), id.peer) : network.find_session(id.peer, self());
    return session != nullptr && session->has_channel(id.name) ? session : nullptr;
  }

  /// As `Firm::follow`.
  std::optional<Firm> firm_of(Side side, const ChannelId& id) {
    const Book& own = book(side, id);
    // An empty book has nothing to keep from a newcomer, but files may wait for a peer that an outbox has reached. One
    // that never has may have its keys from a stale map.
    const bool knows_it = own.last() > 0 || (side == Side::kOutbox && outbox(id).book().epoch());
    const network::Enrolment& enrolment = context_.map->enrolment(id.peer);
    const std::optional<Firm> known = own.firm().follow(enrolment);
    return knows_it || (known && known->era > 0) ? known : Firm{}.follow(enrolment);
  }

  /// What a session's channels know of its peer, between them.
  struct Acquaintance {
    bool is_stranger = false;
    Firm fence;
  };

  /// A new channel must not open the way to a firm, or a site, that another channel knows to be the wrong one.
  std::map<std::pair<NodeId, Side>, Acquaintance> pool_acquaintance() {
    std::map<std::pair<NodeId, Side>, Acquaintance> pooled;
    const auto add = [&](Side side, const ChannelId& id) {
      Acquaintance& known = pooled[{id.peer, side}];
      const std::optional<Firm> firm = firm_of(side, id);
      known.is_stranger |= !firm;
      if (firm) known.fence.learn_fence(*firm);
    };
    for (const auto& [to, outbox] : outboxes_) add(Side::kOutbox, to);
    for (const auto& [from, inbox] : inboxes_) add(Side::kInbox, from);
    return pooled;
  }

  /// A channel that has left the map stays in sight if it carried a batch, or may have.
  void list_in_sight(Side side, const ChannelId& id) {
    const bool is_in_doubt = side == Side::kInbox && inbox(id).receiver().may_lack_batches();
    if (session_of(side, id) == nullptr && book(side, id).last() == 0 && !is_in_doubt) return;
    std::vector<NodeId>& peers = side == Side::kOutbox ? outbox_peers_ : inbox_peers_;
    if (peers.empty() || peers.back() != id.peer) peers.push_back(id.peer);
    if (!id.name.empty()) named_channels_[{id.peer, side}].push_back(id.name);
  }

  MapStatus follow_map(Side side, const ChannelId& id, const Acquaintance& known) {
    const network::Session* session = session_of(side, id);
    Book& own = book(side, id);
    own.on_dropping(std::bind_front(&VaultKeeper::keep, vault_keeper(side, id)));
    std::optional<Firm> firm = known.is_stranger ? std::nullopt : firm_of(side, id);
    if (!firm) {
      context_.on_event({Event::Level::kError, "peer_is_another_firm", own.label(), stranger_cause(own.peer())});
      return MapStatus::kStranger;
    }
    firm->learn_fence(known.fence);
    own.set_firm(*firm);
    return session == nullptr ? MapStatus::kRemoved : session->closing ? MapStatus::kClosing : MapStatus::kOpen;
  }

  void report_damage() {
    if (const std::optional<Error>& damage = context_.books->journal_damage()) {
      context_.on_event({.level = Event::Level::kWarning,
                         .name = "store_damaged",
                         .reason = damage->message + ". The journal's other file is sound, so nothing is lost"});
    }
    if (const std::optional<Error>& loss = context_.books->loss()) {
      context_.on_event({.level = Event::Level::kError,
                         .name = "store_damaged",
                         .reason = loss->message + ". `relaymesh store check` lists the batches that it held"});
    }
  }

  void report_trouble() {
    using enum Event::Level;
    const store::Store& store = *context_.store;
    if (const std::optional<std::string>& failure = store.failure()) {
      context_.on_event({.level = kError, .name = "disk_failed", .reason = *failure});
    } else if (const std::optional<std::string>& shortage = store.shortage()) {
      context_.on_event({.level = kWarning, .name = "store_waiting", .reason = *shortage});
    } else {
      context_.on_event({.level = kInfo, .name = "store_resumed"});
    }
    wake();
  }

  void wake() {
    for (auto& [to, outbox] : outboxes_) outbox.wake();
    for (auto& [from, inbox] : inboxes_) inbox.wake();
  }

  void age() {
    if (is_ageing_) return;
    const Duration retention = context_.options.retention;
    const Duration name_retention = context_.options.names_kept_for();
    const Duration now = context_.clock();
    std::vector<Stretch> stretches;
    for (const Book& book : context_.books->all()) {
      if (book.locate_ageing(now - retention, now - name_retention, stretches)) break;
    }
    const auto finish = [this, now, retention, name_retention] {
      is_ageing_ = false;
      if (context_.books->age(now, retention, name_retention)) age_timer_.set_after(kAgeingPause);
      // Turning the vault off keeps what it has.
      if (context_.options.receipt_retention == Duration()) return;
      for (Book& book : context_.books->all()) book.vault().expire(now - context_.options.receipt_retention);
    };
    is_ageing_ = true;
    read_ahead(context_.runtime, std::move(stretches), lifetime_.guard(finish));
  }

  void note_loans() {
    for (const Loans::Offer& lent : context_.loans->take_borrowed(context_.store->seat().number)) {
      if (const auto found = find_in(outboxes_, lent.to); found != outboxes_.end())
        found->second.note_lent(lent.seq, lent.payload.lock());
    }
  }

  void tick() {
    if (context_.failed()) return;
    tick_timer_.set_after(kTickInterval);
    if (context_.loans) note_loans();
    age();
    if (context_.options.is_member) retained_bytes_ = limit_retention(context_);
    context_.oversized_bytes = 0;
    archiver_.tend_books();
    duplicator_.tend();
    context_.lasting_bytes = context_.books->lasting_bytes();
    publish_findings(*context_.commons);
    holds_space_ ? context_.store->when_durable([] {}) : context_.store->tidy();
    for (auto& [to, outbox] : outboxes_) outbox.sender().tick();
    for (auto& [from, inbox] : inboxes_) inbox.tick();
  }

  StoreContext context_;
  std::function<bool(const std::string&)> has_peer_;
  std::map<NodeId, protocol::Multiplexer> multiplexers_;
  std::map<NodeId, protocol::Demultiplexer> demultiplexers_;
  std::map<ChannelId, Outbox> outboxes_;
  std::map<ChannelId, Inbox> inboxes_;
  std::map<std::pair<NodeId, Side>, std::vector<std::string>> named_channels_;
  std::vector<NodeId> outbox_peers_;
  std::vector<NodeId> inbox_peers_;
  std::function<void(NodeId)> on_stored_ = [](NodeId) {};
  uint64_t retained_bytes_ = 0;
  Archiver archiver_;
  Duplicator duplicator_{context_};
  Timer age_timer_;
  Timer grant_timer_;
  Timer tick_timer_;
  bool is_ageing_ = false;
  bool holds_space_ = false;
  Lifetime lifetime_;
};

}  // namespace

store::RoomUse room_use(const Commons& commons) {
  store::RoomUse use{commons.taken_bytes, commons.granted_bytes,
                     commons.requests.empty() ? 0 : *commons.requests.begin()};
  for (const StoreContext* context : commons.stores) {
    use.unwritten += context->store->unwritten_bytes();
    use.oversized = std::max(use.oversized, context->oversized_bytes);
  }
  return use;
}

std::optional<std::string> revocation_cause(const network::Map& map, NodeId self, NodeId peer) {
  for (const NodeId bank : {self, peer}) {
    if (!map.enrolment(bank).keys.empty() || map.enrolment(bank).has_left()) continue;
    return fmt::format("the map has revoked {}, which has no session until the operator enrols a new key for it",
                       map.network.node(bank).name);
  }
  return std::nullopt;
}

std::unique_ptr<Custody> open_loaded(Runtime& runtime, LoadedStore store, network::MapPtr map,
                                     network::Credentials credentials, Options options) {
  std::shared_ptr<Commons> commons = options.commons;
  const Instant epoch = runtime.now() - store.books->clock();
  auto custody = std::make_unique<GatewayCustody>(StoreContext{.runtime = runtime,
                                                               .options = std::move(options),
                                                               .commons = std::move(commons),
                                                               .map = std::move(map),
                                                               .credentials = std::move(credentials),
                                                               .books = std::move(store.books),
                                                               .loans = store.loans,
                                                               .epoch = epoch});
  custody->open(std::move(store));
  return custody;
}

Result<std::unique_ptr<Custody>> Custody::open(Runtime& runtime, store::DiskPtr disk, network::MapPtr map,
                                               network::Credentials credentials, Options options) {
  if (!options.commons) options.commons = make_commons();
  const Loader loader(runtime, map->network.node(credentials.self).name, options);
  RM_ASSIGN(LoadedStore store, loader.load(std::move(disk)));
  return open_loaded(runtime, std::move(store), std::move(map), std::move(credentials), std::move(options));
}

}  // namespace relaymesh::custody
