#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "custody/custody.h"
#include "custody/namesakes.h"
#include "custody/outbox/sender.h"
#include "custody/waiters.h"

namespace relaymesh::custody {

/// The sending side of one session, towards the bank: names, order, limits and receipts.
class Outbox {
 public:
  Outbox(StoreContext& context, OutboxBook& book);

  Sender& sender() { return sender_; }
  [[nodiscard]] const Sender& sender() const { return sender_; }
  /// False if the name cannot be read, for which a request is then refused.
  [[nodiscard]] bool knows(std::string_view id) const { return seq_of(id).value_or(std::nullopt).has_value(); }
  [[nodiscard]] std::vector<crypto::Digest> dropped(std::string_view id) const { return book_.dropped(id); }

  Outcome<std::unique_ptr<Upload>> begin_upload(Submission submission);
  /// The number of the batch whose bytes another outbox could take for this submission.
  [[nodiscard]] std::optional<uint64_t> find_to_share(const Submission& submission) const;
  /// `other` is null, or has such a batch. If it is null, another store may lend the bytes.
  Outcome<std::unique_ptr<Upload>> begin_shared(Submission submission, Outbox* other);
  /// Another store has taken the bytes that were offered as this batch's.
  void note_lent(uint64_t seq, const store::PayloadPtr& payload);
  std::shared_ptr<void> expect_unnamed();
  /// The upload is one that some outbox began.
  static void submit(std::unique_ptr<Upload> upload, const Deadline& deadline, ReceiptReply reply);
  static void submit_all(std::vector<std::unique_ptr<Upload>> uploads, const Deadline& deadline, VerdictsReply reply);
  bool submit_run(std::span<const WholeBatch> batches, const Deadline& deadline, VerdictsReply reply);
  /// A request that brought a batch's bytes.
  struct Put {
    Label label;
    /// It is then refused only if the disk fails, since the batch may yet arrive.
    bool gave_number = false;
  };
  void receipt(const std::string& id, const Deadline& deadline, ReceiptReply reply, const std::optional<Put>& put = {});
  void withdraw(const std::string& id, const Deadline& deadline, ReceiptReply reply);
  void receipts(uint64_t after, const Deadline& deadline, Reply<std::vector<Receipt>> reply);

  [[nodiscard]] Outcome<std::vector<SentBatch>> list(uint64_t after) const;
  [[nodiscard]] std::vector<BatchInfo> list_synced(uint64_t after) const;
  [[nodiscard]] Outcome<SentBatch> find(std::string_view id) const;
  /// As `Custody::search`.
  void search(const Sought& sought, const SearchDeadline& deadline, const std::function<void(Namesakes)>& reply);

  /// Makes every waiting request look again.
  void wake() { awaiting_receipt_.wake(); }
  [[nodiscard]] const OutboxBook& book() const { return book_; }

 private:
  class Incoming;

  [[nodiscard]] Read<std::optional<uint64_t>> seq_of(std::string_view id) const;
  /// Whether the batch is known to have at least so many bytes.
  [[nodiscard]] bool has_at_least(uint64_t seq, uint64_t bytes) const;
  /// Why this gateway cannot say that it has no such batch, or no receipt, if it cannot.
  /// With a `seq`, also that this batch's state is known.
  [[nodiscard]] Outcome<void> check_current(uint64_t seq = 0) const;
  /// Why no batch can be numbered now, if none can.
  [[nodiscard]] Outcome<void> check_open() const;
  /// Why a new batch cannot have the properties or the expiry that it states, if it cannot.
  [[nodiscard]] Outcome<void> check_details(const Submission& submission) const;
  [[nodiscard]] Outcome<void> check_same_properties(uint64_t seq, const Properties& stated) const;
  /// `Details::more` for a new batch, whose predecessor is known.
  [[nodiscard]] Outcome<Bytes> details_for(const Submission& submission) const;
  [[nodiscard]] Outcome<void> check_disks(uint64_t bytes, bool is_new) const;
  [[nodiscard]] Outcome<void> check_size(std::string_view id, uint64_t bytes) const;
  [[nodiscard]] bool lacks_predecessor(const Submission& submission) const;
  /// A forked spool cannot empty, so the bytes that it waits for need no share of it.
  [[nodiscard]] bool mends_fork(std::string_view id, uint64_t bytes) const;
  [[nodiscard]] Outcome<void> reserve(Incoming& incoming, uint64_t bytes);
  Outcome<std::unique_ptr<Upload>> admit(const Submission& submission);
  void note_refused(const Submission& submission, std::string reason);
  void await_receipt(uint64_t seq, const Deadline& deadline, Task task);
  void note_arrival(std::string_view id);
  void wake_successors();
  /// The outbox owns it from here until it is placed.
  static Incoming& take_over(std::unique_ptr<Upload> upload);
  /// Nothing if the batch is not both short and new, or an upload of it would be refused or wait for another.
  [[nodiscard]] std::optional<Label> label_in_run(const WholeBatch& batch) const;
  void await_all(std::vector<Put> puts, const Deadline& deadline, VerdictsReply reply);
  void place(Incoming& incoming);
  Outcome<Label> number(Incoming& incoming);
  /// Whether no name can have been used again since this disk was written, or waiting would not tell.
  [[nodiscard]] bool knows_names() const;
  [[nodiscard]] Outcome<void> check_same(uint64_t seq, const Label& label) const;
  /// Without its session the gateway never will catch up, and what it holds must stay in sight.
  [[nodiscard]] bool is_cut_off() const;
  [[nodiscard]] tl::unexpected<Refusal> deny() const;
  [[nodiscard]] Read<SentBatch> describe(uint64_t seq) const;

  StoreContext& context_;
  OutboxBook& book_;
  /// Another process may have accepted the batches through this one.
  uint64_t last_at_open_ = book_.last();
  /// By sequence number.
  Waiters awaiting_receipt_;
  /// By the hash of the predecessor's name.
  Waiters awaiting_predecessor_;
  bool turning_away_ = false;
  /// The latest last, one for each id.
  std::vector<RefusedUpload> refused_;
  /// Successors are woken from a timer, so that a long line of them does not recurse.
  std::vector<uint64_t> arrived_keys_;
  Timer arrival_timer_;
  /// The uploads of each id that are under way, submitted or not.
  boost::unordered_flat_map<std::string, boost::container::small_vector<const Incoming*, 1>, std::hash<std::string>>
      arriving_;
  /// When each of the uploads began whose names are not yet known.
  std::multiset<Instant> unnamed_since_;
  bool has_named_some_ = false;
  boost::unordered_flat_map<const Incoming*, std::unique_ptr<Upload>> submitted_;
  Sender sender_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::custody
