// What a peer bank says above the transport, and what a disk holds, into the real custody of batches.

#include <deque>

#include "custody/compression/frames.h"
#include "custody/compression/markup.h"
#include "custody/two_banks.h"
#include "fuzz/target.h"
#include "lab/banks/sample_xml.h"
#include "store/journal.h"

namespace relaymesh::fuzz {
namespace {

using testing::TwoBanks;

void put(TwoBanks& banks, const std::string& id, size_t bytes) {
  // Half compress, so that zstd frames cross the stream too.
  const Bytes content = bytes % 2 == 0 ? TwoBanks::content(id, bytes) : Bytes(bytes, 'x');
  (void)banks.put({.id = id}, content, 200ms);
}

void make_history(TwoBanks& banks) {
  put(banks, "first", 100);
  put(banks, "second", 5001);
  put(banks, "third", 0);
  RM_CHECK(banks.collect(1));
  banks.time.run_for(2s);
}

void read_all(TwoBanks& banks) {
  for (const custody::BatchInfo& batch :
       banks.beta->list(TwoBanks::kAlpha, 0).value_or(std::vector<custody::BatchInfo>())) {
    (void)banks.get(batch.seq);
  }
  (void)banks.receipt("second", 0s);
}

/// Holds each message until it is told to pass one on, sound or spoiled.
class ScriptedChannel final : protocol::SendChannel, protocol::ReceiveChannel {
 public:
  explicit ScriptedChannel(TwoBanks& banks)
      : source_(banks.alpha->source_for(TwoBanks::kBeta)), sink_(banks.beta->sink_for(TwoBanks::kAlpha)) {
    sink_.on_open(*this);
    source_.on_open(*this);
  }
  ~ScriptedChannel() override {
    source_.on_close();
    sink_.on_close();
  }

  void pass(const Step* spoil) {
    if (held_.empty()) return;
    const Message message = std::move(held_.front());
    held_.pop_front();
    message.deliver(spoil != nullptr ? tampered(message.bytes, *spoil) : message.bytes);
  }

 private:
  struct Message {
    Bytes bytes;
    std::function<void(ByteView)> deliver;
  };

  void abort(std::string_view /*cause*/) override {}
  [[nodiscard]] size_t room() const override { return 1 << 20; }
  void await_status(bool /*waiting*/) override {}
  void consumed(size_t /*bytes*/) override {}
  void write(Buffer bytes, uint64_t /*following*/) override {
    held_.push_back({copy_of(bytes.view()), [this](ByteView data) { sink_.on_data(Buffer::copy_of(data)); }});
  }
  void set_status(Bytes status, protocol::Urgency /*urgency*/) override {
    held_.push_back({std::move(status), [this](ByteView data) { source_.on_status(data); }});
  }
  void ask(Bytes question, size_t /*answer_bytes*/, std::function<void(ByteView)> answered) override {
    const auto answer = [this, answered, alive = std::weak_ptr(alive_)](Bytes bytes) {
      if (!alive.expired()) held_.push_back({std::move(bytes), answered});
    };
    held_.push_back({std::move(question), [this, answer](ByteView data) { sink_.on_question(data, answer); }});
  }

  protocol::StreamSource& source_;
  protocol::StreamSink& sink_;
  std::deque<Message> held_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

enum Action : uint8_t { kPass, kSpoil, kPut, kCollect, kRestart, kActions };

/// Whatever either side is told, its store must open again afterwards.
void run_peer(ByteView input) {
  TwoBanks banks;
  banks.alpha.options.compression = {custody::Compression::kFull};
  banks.restart(banks.alpha);
  banks.connect();
  make_history(banks);
  banks.channel.reset();
  std::optional<ScriptedChannel> channel(std::in_place, banks);
  for (const Step& step : read_script(input)) {
    const int action = step.action % kActions;
    if (action == kSpoil) channel->pass(&step);
    if (action == kPut) put(banks, fmt::format("batch-{}", step.argument), step.argument * 9);
    if (action == kCollect) (void)banks.collect(step.argument);
    if (action == kRestart) {
      channel.reset();
      TwoBanks::Bank& bank = step.argument % 2 == 0 ? banks.alpha : banks.beta;
      step.argument % 4 < 2 ? banks.restart(bank, {}) : banks.restart(bank);
      channel.emplace(banks);
    }
    for (int passes = action == kPass ? step.argument % 16 : 0; passes >= 0; --passes) {
      banks.time.run_for(20ms);
      if (passes > 0) channel->pass(nullptr);
    }
  }
  channel.reset();
  banks.restart(banks.alpha);
  banks.restart(banks.beta);
  banks.connect();
  read_all(banks);
}

std::vector<Bytes> peer_seeds() {
  std::vector<Bytes> seeds;
  for (uint8_t restart = 0; restart < 3; ++restart) {
    for (uint8_t passes = 0; passes < 10; ++passes) {
      seeds.push_back(write_script({{kRestart, restart},
                                    {kPass, passes},
                                    {kPut, passes},
                                    {kSpoil, 1, {1}},
                                    {kPass, 15},
                                    {kCollect, 2},
                                    {kPut, 33},
                                    {kPass, 1},
                                    {kSpoil, 2, {1}},
                                    {kPass, 15}}));
    }
  }
  return seeds;
}

/// The first step picks a bank. Each later one is a group of records, which gets a valid checksum.
void run_records(ByteView input) {
  const std::vector<Step> steps = read_script(input);
  if (steps.size() < 2) return;
  TwoBanks banks;
  make_history(banks);
  TwoBanks::Bank& bank = steps[0].argument % 2 == 0 ? banks.alpha : banks.beta;
  banks.kill(bank);
  {
    const store::DiskPtr disk = bank.disk.mount();
    store::Journal journal = store::Journal::create(*disk, steps[1].bytes).value();
    for (const Step& step : std::span(steps).subspan(2)) RM_CHECK(journal.append(step.bytes));
  }
  if (!banks.start(bank)) return;
  banks.connect();
  put(banks, "fourth", 10);
  read_all(banks);
}

std::vector<Bytes> records_seeds() {
  std::vector<Bytes> seeds;
  for (uint8_t choice = 0; choice < 4; ++choice) {
    TwoBanks banks;
    make_history(banks);
    TwoBanks::Bank& bank = choice % 2 == 0 ? banks.alpha : banks.beta;
    // A restart folds the changes into a snapshot.
    if (choice >= 2) banks.restart(bank);
    banks.kill(bank);
    std::vector<Step> steps{{0, choice}};
    const store::JournalContents contents = store::read_journal(*bank.disk.mount()).value();
    for (const Buffer& group : contents.groups) steps.push_back({0, 0, copy_of(group.view())});
    seeds.push_back(write_script(steps));
  }
  return seeds;
}

void run_journal(ByteView input) {
  testing::SimulatedDisk disk;
  disk.restore({{"journal", copy_of(input)}});
  (void)store::read_journal(*disk.mount());
}

std::vector<Bytes> journal_seeds() {
  TwoBanks banks;
  make_history(banks);
  return {banks.beta.disk.snapshot().at("journal")};
}

struct Signed {
  Signed() {
    TwoBanks banks;
    make_history(banks);
    map = *banks.map;
    receipt = testing::value_of(banks.receipt("first"));
  }

  network::Map map;
  custody::Receipt receipt;
};

/// No change to a receipt makes it vouch for other bytes.
void run_receipt(ByteView input) {
  static const Signed known;
  const Result<custody::Receipt> receipt = custody::parse_receipt(as_text(input));
  if (!receipt || !verify(*receipt, known.map)) return;
  RM_CHECK(receipt->seq != known.receipt.seq ||
           (receipt->id == known.receipt.id && receipt->sha256 == known.receipt.sha256 &&
            receipt->bytes == known.receipt.bytes));
}

/// A stream's frames, each a blob after the size that it must give.
void run_frames(ByteView input) {
  Buffer dictionary;
  for (Reader in(input); in.remaining() > 0;) {
    const size_t size = in.varint(store::kChunkBytes);
    const std::array frame{Buffer::copy_of(in.blob(size))};
    if (frame[0].empty()) return;
    const std::optional<Buffer> chunk = custody::unpack(frame, size, dictionary);
    RM_CHECK((!chunk || chunk->size() == size) && dictionary.size() <= custody::markup::kMostDictionaryBytes);
  }
}

std::vector<Bytes> xml_seeds() {
  std::vector<Bytes> seeds{copy_of("\x07<a><![CDATA[<b>]]><!-- <c> --><?d <e> ?><f g='h' xmlns=\"urn:i\"/>\r\n</a>")};
  for (const auto style : {lab::XmlStyle::kUnindented, lab::XmlStyle::kIndented, lab::XmlStyle::kSigned})
    seeds.push_back(copy_of("\xff" + lab::sample_transfers(seeds.size(), 1, style)));
  return seeds;
}

std::vector<Bytes> frames_seeds() {
  custody::markup::Packer packer;
  Writer stream;
  std::vector<Bytes> seeds;
  for (const Bytes& batch : xml_seeds()) {
    const std::optional<Buffer> frame = packer.pack(std::array{Buffer::copy_of(batch)}, true);
    if (frame) seeds.push_back(copy_of(stream.varint(batch.size()).blob(frame->view()).view()));
  }
  return seeds;
}

/// Any batch comes back exact. The first byte gives the size of its chunks.
void run_markup(ByteView input) {
  if (input.empty()) return;
  const size_t chunk_bytes = 1 + size_t{input[0]} * input[0];
  const Buffer batch = Buffer::copy_of(input.subspan(1));
  (void)custody::markup::begins_as_xml({&batch, 1});
  custody::markup::Packer packer;
  Buffer dictionary;
  for (size_t at = 0; at < batch.size(); at += chunk_bytes) {
    const Buffer chunk = batch.slice(at, std::min(chunk_bytes, batch.size() - at));
    const std::optional<Buffer> frame = packer.pack({&chunk, 1}, at == 0);
    if (!frame) continue;
    const std::optional<Buffer> back = custody::unpack({&*frame, 1}, chunk.size(), dictionary);
    RM_CHECK(back && std::ranges::equal(back->view(), chunk.view()));
  }
}

}  // namespace

std::vector<Target> custody_targets() {
  return {{"custody_peer", run_peer, peer_seeds, 1000},
          {"stored_records", run_records, records_seeds, 2000},
          {"frames", run_frames, frames_seeds},
          {"markup", run_markup, xml_seeds, 20'000},
          {"journal", run_journal, journal_seeds},
          {"receipt", run_receipt, [] { return std::vector<Bytes>{copy_of(to_json(Signed().receipt))}; }}};
}

}  // namespace relaymesh::fuzz
