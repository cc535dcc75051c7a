// One real gateway, and a peer bank that says whatever it can build with its own key and the signatures that it kept.

#include "custody/messages.h"
#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using namespace custody;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Optional;
using Code = Refusal::Code;

Label label_of(const std::string& id) { return {id, 100, crypto::sha256(TwoBanks::content(id))}; }

Chain chain_of(const std::vector<std::string>& ids) {
  Chain chain(Checkpoint::first("alpha", "beta"));
  for (const std::string& id : ids) chain.append(label_of(id));
  return chain;
}

Signed sign(StatementKind claim, const Head& head, NodeId bank) {
  return Statement{claim, "alpha", "beta", head}.sign(TwoBanks::key_of(bank), {}, {});
}

/// The truth is a, b and c, of which the bank has collected a and b.
class Forgery : public ::testing::Test, public TwoBanks {
 protected:
  Forgery() {
    // So that the true chain follows from the ids alone.
    alpha.options.label_format = [] { return kPlainLabels; };
    restart(alpha);
    connect();
    put_all({"a", "b", "c"});
    EXPECT_TRUE(collect(2));
    time.run_for(2s);
  }

  const Chain truth = chain_of({"a", "b", "c"});
};

class ForgingSender : public Forgery, protocol::StreamSource {
 protected:
  ForgingSender() {
    open();
    kept = head();
  }
  ~ForgingSender() override { channel.reset(); }

  void open() {
    channel.reset();
    channel = std::make_unique<FakeChannel>(time, static_cast<protocol::StreamSource&>(*this), beta->sink_for(kAlpha));
  }

  /// On a new channel. Returns why the receiver refused it, or nothing.
  std::string say(const std::vector<Record>& records) {
    open();
    RecordCodec codec;
    Writer stream;
    for (const Record& record : records) {
      codec.write(stream, record);
      if (const auto* batch = std::get_if<BatchRecord>(&record)) stream.varint(0).raw(content(batch->id));
    }
    channel->write(Buffer::copy_of(stream.view()), 0);
    time.run_for(2s);
    return channel->aborted.value_or("");
  }

  HeadAnswer head() {
    HeadAnswer head;
    channel->ask(encode(HeadQuestion{}), kMostHeadAnswerBytes,
                 [&](ByteView answer) { head = decode_head_answer(answer).value_or(head); });
    time.run_for(1s);
    return head;
  }

  void expect_only(uint64_t stored, uint64_t collected) {
    restart(beta);
    open();
    const Progress progress = head().progress;
    EXPECT_EQ(progress.seq, stored);
    EXPECT_EQ(progress.mark.seq, collected);
  }

  static Record batch(const Chain& chain, uint64_t seq) {
    return BatchRecord{chain.at(seq).label.id, 100, check_of(chain.link(seq))};
  }
  static Record sent(const Chain& chain, uint64_t seq) {
    return SentRecord{sign(StatementKind::kSent, chain.head(seq), kAlpha)};
  }
  [[nodiscard]] Record true_mark() const { return CollectedRecord{truth.head(2), kept.progress.mark.collected}; }

  /// The receiver's true signatures: stored through c, and collected through b.
  HeadAnswer kept;

 private:
  void on_open(protocol::SendChannel&) override {}
  void on_close() override {}
  void on_room() override {}
  void on_status(ByteView) override {}
};

TEST_F(ForgingSender, IsBelievedWhenItTellsTheTruth) {
  restart(beta, {});
  EXPECT_EQ(say({true_mark(), CheckpointRecord{truth.checkpoint(1)}, NameRecord{label_of("b")}, sent(truth, 2),
                 batch(truth, 3), sent(truth, 3)}),
            "");
  expect_only(3, 2);
}

TEST_F(ForgingSender, OfAReleaseBefore060IsRefusedUntilItIsUpgraded) {
  // Such a position ends before the collector's turn.
  Bytes position = encode(Position{.round = 1});
  while (!decode_question(position) || !std::get<Position>(decode_question(position).value()).is_too_old)
    position.pop_back();
  channel->ask(position, 0, [](ByteView) { ADD_FAILURE() << "it was answered"; });
  time.run_for(1s);
  EXPECT_EQ(channel->aborted, "alpha runs a release before 0.6.0: upgrade it to 0.7.0 first");
  EXPECT_EQ(beta->inbox_stats(kAlpha).problem, channel->aborted);
  EXPECT_THAT(beta.log, ::testing::Contains("stream_refused"));
  connect();
  EXPECT_EQ(beta->inbox_stats(kAlpha).problem, "");
}

TEST_F(ForgingSender, GetsNoReceiptForANameWithoutBytes) {
  const Chain lie = chain_of({"a", "b", "c", "never sent"});
  const Record name = NameRecord{label_of("never sent")};
  EXPECT_THAT(say({name, sent(lie, 4)}), HasSubstr("no signed collection"));
  EXPECT_THAT(say({true_mark(), name, sent(lie, 4)}), HasSubstr("no signed collection"));
  const Record own_mark = CollectedRecord{lie.head(4), sign(StatementKind::kCollected, lie.head(4), kAlpha)};
  EXPECT_THAT(say({own_mark, name, sent(lie, 4)}), HasSubstr("did not sign"));
  expect_only(3, 2);
}

TEST_F(ForgingSender, CannotPassStoredOffAsCollected) {
  EXPECT_THAT(say({CollectedRecord{truth.head(3), kept.progress.stored}}), HasSubstr("did not sign"));
  EXPECT_THAT(say({CollectedRecord{truth.head(3), kept.progress.mark.collected}}), HasSubstr("did not sign"));
  expect_only(3, 2);
}

TEST_F(ForgingSender, CannotRefillAWipedReceiverWithOtherNamesOrLinks) {
  restart(beta, {});
  const Chain lie = chain_of({"a", "x"});
  EXPECT_THAT(say({true_mark(), NameRecord{label_of("a")}, NameRecord{label_of("x")}, sent(lie, 2)}),
              HasSubstr("do not lead"));
  Checkpoint smuggled = truth.checkpoint(2);
  smuggled.links[3][0] ^= 1;
  EXPECT_THAT(say({true_mark(), CheckpointRecord{smuggled}, sent(Chain(smuggled), 2)}), HasSubstr("do not lead"));
  EXPECT_THAT(say({true_mark(), CheckpointRecord{truth.checkpoint(3)}, sent(truth, 3)}), HasSubstr("no signed"));
  expect_only(0, 0);
}

TEST_F(ForgingSender, CannotMakeUnreadBatchesVanishWithAMarkOfAnotherHistory) {
  restart(beta, {});
  const Chain other = chain_of({"x", "y"});
  ASSERT_EQ(say({batch(other, 1), sent(other, 1)}), "");
  EXPECT_THAT(say({true_mark(), CheckpointRecord{truth.checkpoint(2)}, sent(truth, 2)}), HasSubstr("not collected"));
  ASSERT_EQ(say({batch(other, 2), sent(other, 2)}), "");
  EXPECT_THAT(say({true_mark()}), HasSubstr("another chain"));
  expect_only(2, 0);
}

TEST_F(ForgingSender, CannotUseTheReceiversRevokedKey) {
  replace_key(beta);
  revoke_former_keys(beta);
  restart(beta, {});
  EXPECT_THAT(say({true_mark(), CheckpointRecord{truth.checkpoint(2)}, sent(truth, 2)}), HasSubstr("revoked"));
  expect_only(0, 0);
}

TEST_F(ForgingSender, HasNoBatchShownThatItCouldDeny) {
  const Chain longer = chain_of({"a", "b", "c", "d"});
  EXPECT_EQ(say({batch(longer, 4)}), "");
  EXPECT_THAT(inbox(), ElementsAre("a", "b", "c"));
  EXPECT_THAT(say({batch(longer, 4), sent(truth, 3)}), HasSubstr("no key"));
  expect_only(3, 2);
}

TEST_F(ForgingSender, CannotHoldRoomWithBatchesThatItNeverSigns) {
  Chain longer = truth;
  std::vector<Record> records;
  for (const std::string& id : numbered("x", 600)) {
    longer.append(label_of(id));
    records.push_back(batch(longer, longer.last()));
  }
  EXPECT_THAT(say(records), HasSubstr("without the sender's signature"));
  channel.reset();
  EXPECT_EQ(beta->inbox_stats(kAlpha).stored_bytes, 300);
}

TEST_F(ForgingSender, DrawsOnlyBoundedAnswersHoweverMuchItAsks) {
  connect();
  ASSERT_THAT(put_sized("large", 1'100'000), HasReceipt(4));
  open();
  uint64_t answered_bytes = 0;
  uint64_t piece = 0;
  const auto ask_for = [&](Duration duration) {
    for (const Instant end = time.now() + duration; time.now() < end; time.run_for(100ms)) {
      for (int i = 0; i < 200; ++i) {
        // Each is in another chunk than the last three, so each costs a read.
        beta->sink_for(kAlpha).on_question(encode(BytesQuestion{4, 8 * piece++ % 33}),
                                           [&](const Bytes& answer) { answered_bytes += answer.size(); });
      }
    }
  };
  ask_for(1min);
  EXPECT_GT(answered_bytes, 4 * 1'100'000);
  const uint64_t before = answered_bytes;
  ask_for(1min);
  EXPECT_LT(answered_bytes - before, (256 << 20) / 60) << "a minute's share of the hour's allowance";
  kill(beta);
}

class ForgingReceiver : public Forgery, protocol::StreamSink {
 protected:
  ~ForgingReceiver() override { channel.reset(); }

  /// On a new channel.
  void show(const Chain& chain, std::optional<Signed> sent, uint64_t collected = 0) {
    names = chain;
    const Head head = chain.head(chain.last());
    answer = {
        .progress = {.seq = head.seq, .stored = sign(StatementKind::kStored, head, kBeta)}, .head = head, .sent = sent};
    answer.progress.abilities = abilities_for(Compression::kFull);
    if (collected > 0)
      answer.progress.mark = {collected, sign(StatementKind::kCollected, chain.head(collected), kBeta)};
    reopen();
  }

  void reopen() {
    channel.reset();
    names_questions = 0;
    channel = std::make_unique<FakeChannel>(time, alpha->source_for(kBeta), static_cast<protocol::StreamSink&>(*this));
    time.run_for(3s);
  }

  /// The sender's true signature of its head.
  Signed kept() { return beta->proof(kAlpha, beta->inbox_stats(kAlpha).last_seq).value().sent.value_or(Signed{}); }
  std::string fork_reason() { return alpha->fork(kBeta).value_or(Fork{}).reason; }

  HeadAnswer answer;
  Chain names = truth;
  std::vector<SignedHead> old_heads;
  size_t names_questions = 0;
  bool gives_all_names = false;

 private:
  void on_open(protocol::ReceiveChannel&) override {}
  void on_close() override {}
  void on_data(Buffer) override {}
  void on_question(ByteView bytes, std::function<void(Bytes)> give) override {
    const Question question = decode_question(bytes).value_or(Position{});
    const auto* range = std::get_if<NamesQuestion>(&question);
    if (range == nullptr) return give(std::holds_alternative<HeadQuestion>(question) ? encode(answer) : Bytes());
    ++names_questions;
    const uint64_t after = gives_all_names ? 0 : range->after;
    NamesAnswer page{.start = names.checkpoint(after)};
    for (uint64_t seq = after + 1; seq <= range->through; ++seq) page.labels.push_back(names.at(seq).label);
    page.heads = old_heads;
    give(encode(page));
  }
};

TEST_F(ForgingReceiver, IsBelievedWhenItTellsTheTruth) {
  restart(alpha, {});
  show(truth, kept(), 2);
  EXPECT_THAT(receipt("c"), HasReceipt(3));
}

TEST_F(ForgingReceiver, OfAReleaseBefore060IsRefusedUntilItIsUpgraded) {
  show(truth, kept(), 2);
  answer.progress.abilities = 0;
  reopen();
  EXPECT_EQ(channel->aborted, "beta runs a release before 0.6.0: upgrade it to 0.7.0 first");
  EXPECT_EQ(alpha->outbox_stats(kBeta).problem, channel->aborted);
  EXPECT_THAT(alpha.log, ::testing::Contains("stream_aborted"));
  // Each is all that 0.6.0 states under that setting.
  for (const Compression accepted : {Compression::kNone, Compression::kMarkup, Compression::kFull}) {
    answer.progress.abilities = abilities_for(accepted);
    reopen();
    EXPECT_EQ(channel->aborted, std::nullopt);
    EXPECT_EQ(alpha->outbox_stats(kBeta).problem, "");
  }
}

TEST_F(ForgingReceiver, CannotWriteIntoTheSendersChain) {
  const Chain lie = chain_of({"a", "b", "c", "invented"});
  for (const std::optional<Signed>& sent :
       {std::optional<Signed>(), {kept()}, {sign(StatementKind::kSent, lie.head(4), kBeta)}}) {
    show(lie, sent);
    EXPECT_THAT(fork_reason(), HasSubstr("never signed"));
    EXPECT_EQ(names_questions, 0);
    EXPECT_FALSE(alpha->knows(kBeta, "invented"));
  }
  EXPECT_THAT(alpha.log, ElementsAre("session_forked"));
  connect();
  EXPECT_THAT(put("d"), HasReceipt(4));
}

TEST_F(ForgingReceiver, CannotMakeTheSenderSurveyAnEndlessChain) {
  show(Chain(Checkpoint{.seq = kMaxSeq}), kept());
  EXPECT_THAT(fork_reason(), HasSubstr("never signed"));
  EXPECT_THAT(resolve({}), IsRefused(Code::kCatchingUp));
  EXPECT_EQ(names_questions, 0);
}

TEST_F(ForgingReceiver, CannotGiveAWipedSenderOtherNames) {
  restart(alpha, {});
  show(truth, kept());
  restart(alpha, {});
  names = chain_of({"a", "invented", "c"});
  reopen();
  EXPECT_THAT(channel->aborted, Optional(HasSubstr("do not lead")));
  EXPECT_EQ(alpha->outbox_stats(kBeta).last_seq, 0);
}

TEST_F(ForgingReceiver, CannotGiveAWipedSenderOldHeadsThatWouldSpoilItsReceipts) {
  const auto by = [this](uint64_t seq, NodeId receiver, NodeId sender) {
    return SignedHead{seq, sign(StatementKind::kStored, truth.head(seq), receiver),
                      sign(StatementKind::kSent, truth.head(seq), sender)};
  };
  old_heads = {by(1, kBeta, kBeta), by(2, kAlpha, kAlpha)};
  restart(alpha, {});
  show(truth, kept());
  for (const char* id : {"a", "b"}) EXPECT_TRUE(verify(value_of(receipt(id)), *map));
}

TEST_F(ForgingReceiver, CannotUseTheSendersRevokedKey) {
  const Signed stolen = kept();
  channel.reset();
  replace_key(alpha);
  revoke_former_keys(alpha);
  restart(alpha, {});
  show(truth, stolen);
  EXPECT_THAT(fork_reason(), HasSubstr("revoked"));
}

TEST_F(ForgingReceiver, CannotHaveBytesDroppedWithoutSigningForThem) {
  show(truth, kept());
  answer.progress.mark = {3, answer.progress.stored};
  reopen();
  EXPECT_EQ(alpha->outbox_stats(kBeta).collected_seq, 2);
}

TEST_F(ForgingReceiver, CannotFillTheSendersQuotasEvenWithItsTrueHistory) {
  std::vector<std::string> ids = numbered("x", 200);
  put_all(ids);
  ids.insert(ids.begin(), {"a", "b", "c"});
  const Chain whole = chain_of(ids);
  alpha.options.max_names = 50;
  restart(alpha, {});
  show(whole, kept(), 2);
  EXPECT_THAT(channel->aborted, Optional(HasSubstr("max_names")));
  gives_all_names = true;
  show(whole, kept(), 200);
  EXPECT_TRUE(channel->aborted);
  gives_all_names = false;
  reopen();
  EXPECT_EQ(alpha->outbox_stats(kBeta).forgotten_seq, 203 - 40);

  alpha.options = {.spool_bytes = 2000};
  restart(alpha, {});
  connect();
  EXPECT_THAT(alpha->outbox_stats(kBeta).stored_bytes, ::testing::AllOf(::testing::Gt(1000), ::testing::Le(2000)));
}

}  // namespace
}  // namespace relaymesh::testing
