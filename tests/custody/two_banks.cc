#include "custody/two_banks.h"

#include "base/codec.h"

namespace relaymesh::testing {

using custody::Outcome;

TwoBanks::TwoBanks(uint64_t seed)
    : time(seed), alpha{.id = kAlpha, .disk = SimulatedDisk(seed)}, beta{.id = kBeta, .disk = SimulatedDisk(~seed)} {
  map = std::make_shared<network::Map>(network::Map{
      .version = 1,
      .network = network::Network({{"alpha", network::NodeKind::kSite}, {"beta", network::NodeKind::kSite}}, {},
                                  {{.from = kAlpha, .to = kBeta}}),
      .enrolments = {{.address = "alpha:1", .keys = {key_of(kAlpha).public_key()}},
                     {.address = "beta:1", .keys = {key_of(kBeta).public_key()}}}});
  restart(alpha);
  restart(beta);
  connect();
}

crypto::Identity TwoBanks::key_of(NodeId id, uint8_t generation) {
  return crypto::Identity({static_cast<uint8_t>(id), generation});
}

Bytes TwoBanks::content(std::string_view id, size_t size) {
  Bytes bytes(size);
  Random::from_seed(Reader(crypto::sha256(as_bytes(id))).fixed<uint64_t>()).fill(bytes);
  return bytes;
}

void TwoBanks::kill(Bank& bank) {
  channel.reset();
  bank.custody.reset();
  bank.disk.mount();
}

Status TwoBanks::start(Bank& bank) {
  bank.options.recent_names = bank.recent_names;
  RM_ASSIGN(bank.custody, custody::Custody::open(time, bank.disk.mount(), map,
                                                 {bank.id, {key_of(bank.id, bank.key_generation)}}, bank.options));
  bank->on_event([&bank](const custody::Event& event) { bank.log.emplace_back(event.name); });
  return {};
}

void TwoBanks::restart(Bank& bank) {
  kill(bank);
  if (const Status started = start(bank); !started) throw std::runtime_error(started.error().message);
}

void TwoBanks::restart(Bank& bank, const SimulatedDisk::Image& image) {
  bank.disk.restore(image);
  restart(bank);
}

void TwoBanks::connect(Duration settle) {
  channel.reset();
  channel = std::make_unique<FakeChannel>(time, alpha->source_for(kBeta), beta->sink_for(kAlpha));
  channel->keys = {key_of(kAlpha, alpha.key_generation).public_key(), key_of(kBeta, beta.key_generation).public_key()};
  time.run_for(settle);
}

void TwoBanks::change_map(const std::function<void(network::Map&)>& change) {
  map = std::make_shared<network::Map>(*map);
  ++map->version;
  change(*map);
  for (Bank* bank : {&alpha, &beta}) {
    if (bank->custody) (*bank)->set_map(map, {bank->id, {key_of(bank->id, bank->key_generation)}});
  }
}

void TwoBanks::set_sessions(std::vector<network::Session> sessions) {
  change_map([&](network::Map& next) { next.network = network::Network(next.network.nodes(), {}, sessions); });
}

void TwoBanks::replace_key(Bank& bank) {
  change_map([&](network::Map& next) {
    network::Enrolment& enrolment = next.enrolments[index(bank.id)];
    std::ranges::copy(enrolment.keys, std::back_inserter(enrolment.former_keys));
    enrolment.keys = {key_of(bank.id, ++bank.key_generation).public_key()};
  });
}

void TwoBanks::revoke_former_keys(Bank& bank) {
  change_map([&](network::Map& next) {
    network::Enrolment& enrolment = next.enrolments[index(bank.id)];
    for (const crypto::PublicKey& key : enrolment.former_keys) enrolment.revocations.push_back({key, next.version});
  });
}

void TwoBanks::start_put(custody::Submission submission, ByteView bytes, Duration wait, custody::ReceiptReply reply) {
  auto upload = alpha->begin_upload({kBeta, in_channel}, std::move(submission));
  if (!upload) return reply(tl::unexpected(upload.error()));
  while (!bytes.empty()) {
    const ByteView piece = bytes.first(std::min<size_t>(bytes.size(), 1 + time.random().below(300'000)));
    bytes = bytes.subspan(piece.size());
    const auto written = await<void>([&](auto ready) { (*upload)->write(Buffer::copy_of(piece), ready); });
    if (!written) return reply(tl::unexpected(written.error()));
  }
  alpha->submit(std::move(*upload), wait, std::move(reply));
}

TwoBanks::Answer TwoBanks::put(custody::Submission submission, ByteView bytes, Duration wait) {
  return await<std::optional<custody::Receipt>>([&](auto reply) { start_put(submission, bytes, wait, reply); });
}

void TwoBanks::put_all(const std::vector<std::string>& ids) {
  size_t receipts = 0;
  for (const std::string& id : ids) {
    start_put({.id = id}, content(id), 60s, [&](const Answer& answer) { receipts += answer && *answer ? 1 : 0; });
  }
  RM_CHECK(time.run_until([&] { return receipts == ids.size(); }, 61s));
}

TwoBanks::Answer TwoBanks::receipt(const std::string& id, Duration wait) {
  return await<std::optional<custody::Receipt>>([&](auto reply) {
    alpha->receipt({kBeta, in_channel}, id, wait, reply);
  });
}

Outcome<std::optional<TwoBanks::Batch>> TwoBanks::get(uint64_t seq, Duration wait,
                                                      std::optional<crypto::Digest> previous_chain) {
  RM_ASSIGN(const auto download, await<std::unique_ptr<custody::Download>>([&](auto reply) {
              beta->read({kAlpha, in_channel}, seq, previous_chain, wait, reply);
            }));
  if (!download) return std::nullopt;
  RM_ASSIGN(Bytes bytes, read_rest(*download));
  return Batch{download->info(), std::move(bytes)};
}

Outcome<Bytes> TwoBanks::read_rest(custody::Download& download) {
  for (Bytes rest;;) {
    RM_ASSIGN(const Buffer bytes, await<Buffer>([&](auto reply) { download.next(reply); }));
    if (bytes.empty()) return rest;
    rest.insert(rest.end(), bytes.data(), bytes.data() + bytes.size());
  }
}

Outcome<void> TwoBanks::collect(uint64_t through) {
  return await<void>([&](auto reply) { beta->collect({kAlpha, in_channel}, through, reply); });
}

Outcome<void> TwoBanks::resolve(const std::vector<std::string>& resend) {
  return await<void>([&](auto reply) { alpha->resolve({kBeta, in_channel}, resend, reply); });
}

std::vector<std::string> TwoBanks::inbox() {
  std::vector<std::string> ids;
  for (uint64_t after = 0;;) {
    const auto page = beta->list({kAlpha, in_channel}, after).value_or(std::vector<custody::BatchInfo>{});
    if (page.empty()) return ids;
    for (const custody::BatchInfo& info : page) {
      EXPECT_TRUE(value_of(get(info.seq)).bytes == content(info.id, info.bytes)) << info.id;
      ids.push_back(info.id);
    }
    after = page.back().seq;
  }
}

std::vector<std::string> numbered(std::string_view prefix, size_t count) {
  std::vector<std::string> ids;
  for (size_t i = 1; i <= count; ++i) ids.push_back(fmt::format("{}{}", prefix, i));
  return ids;
}

}  // namespace relaymesh::testing
