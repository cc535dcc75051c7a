// How a neighbour's link is made, at either end.

#include "base/codec.h"
#include "base/too_old.h"
#include "io/log.h"
#include "link/link_keeper.h"

namespace relaymesh::io {
namespace {

using Step = Handshake::Step;

/// Longer than a silent link's pings are apart.
constexpr Duration kLastChance = 300ms;
/// The neighbour may get the map that retires its key later than this node does.
constexpr Duration kLongestRenewal = 60s;
constexpr Duration kAskForRenewalEvery = 500ms;
constexpr std::string_view kKeyIsAGroups = "it is a lone gateway, and a group holds its key";

Bytes renewal_of(NodeId signer, const crypto::Key& binding) {
  return Writer().varint(index(signer)).raw(binding).take();
}

crypto::ShortMac digest_of(const SocketAddress& address, const crypto::Key& secret) {
  return crypto::short_mac(crypto::derive_key(secret, "relaymesh link address 1"),
                           Writer().raw(address.host()).fixed(address.port()).view());
}

/// Not from the process's own stream, which a machine that is restored from a snapshot would repeat.
crypto::Ephemeral fresh_ephemeral(Random& random) {
  crypto::Key key{};
  random.fill_afresh(key);
  Random stream = Random::from_key(key);
  return crypto::Ephemeral(stream);
}

}  // namespace

void LinkKeeper::on_handshake(ByteView datagram, const Flow& flow) {
  const std::optional<Handshake> said = Handshake::decode(datagram);
  if (!said || said->from != id_ || said->to != commons_.self()) return;
  const crypto::Key* secret = commons_.secret_of(id_, datagram);
  if (secret == nullptr) return refuse("its key is not in the map, or its map lacks this node's");
  if (said->member != member_) return refuse("only a bank has members");
  commons_.heard = commons_.loop.now();
  if (said->step == Step::kKnock) return on_knock(*said, *secret, flow);
  if (said->step == Step::kHello) return on_hello(*said, *secret, flow);
  if (said->step == Step::kRenew) return on_renew(*said, *secret);
  if (said->step == Step::kRenewal) return on_renewal(*said);

  if (said->step == Step::kChallenge) dialler_.note_challenge(said->nonce);
  Dialler::Attempt* attempt = dialler_.attempt();
  if (attempt == nullptr || attempt->said.nonce != said->nonce) return;
  if (said->step == Step::kChallenge) {
    if (attempt->ephemeral) return;
    attempt->secret = *secret;
    link_ && said->link == peer_.nonce ? keep_link(*attempt) : on_challenge(*said, *attempt);
  } else if (said->step == Step::kWelcome) {
    on_welcome(*said, *attempt);
  } else if (!step_down(said->succession)) {
    dialler_.fail("it has a link with another process that holds this node's key");
    // The neighbour runs, and the proof may be on its way, so this is no hard evidence against it.
    dialler_.presume_unanswered();
  }
}

void LinkKeeper::refuse(std::string_view reason) {
  ++commons_.statistics.failed_handshakes;
  if (std::exchange(refusal_, reason) != reason)
    log_warning("link_refused", {{"neighbour", name()}, {"reason", reason}});
}

void LinkKeeper::reply(const Flow& flow, const Datagrams& datagram) {
  count_sent(datagram.bytes.size() + (flow.peer.host().size() == 4 ? kIpv4UdpBytes : kIpv6UdpBytes));
  const auto deliver = [socket = commons_.listening, flow](const Datagrams& one) {
    socket->reply(flow, one.bytes.view());
  };
  commons_.shaper == nullptr ? deliver(datagram) : commons_.shaper->send(id_, datagram, deliver);
}

void LinkKeeper::on_knock(const Handshake& knock, const crypto::Key& secret, const Flow& flow) {
  const Instant now = commons_.loop.now();
  if (commons_.options.member != 0 || !porter_.may_answer(knock.nonce, flow.peer, now)) return;
  // One of another version is answered too, so that both ends can say what is wrong.
  Handshake challenge = knock.reply(Step::kChallenge);
  challenge.cookie = porter_.cookie_for(knock.nonce, flow.peer, now);
  challenge.standing = owner_.standing(member_);
  challenge.seen_at = digest_of(flow.peer, secret);
  if (is_at(flow.peer)) challenge.link = peer_.nonce;
  reply(flow, challenge.encode(secret));
}

// A new link would lose what this one holds, and two ends that are starved in turn both find it silent.
void LinkKeeper::keep_link(Dialler::Attempt& attempt) {
  const Instant now = commons_.loop.now();
  attempt.link_found = attempt.link_found.value_or(now);
  if (now < *attempt.link_found + kLastChance) return;
  link_->move_to(std::move(attempt.path));
  dialler_.stop();
  dialler_.start_after_backoff();
}

void LinkKeeper::on_challenge(const Handshake& challenge, const Dialler::Attempt& attempt) {
  if (!challenge.speaks_our_version()) {
    ++commons_.statistics.failed_handshakes;
    return dialler_.fail(fmt::format("it speaks wire versions {} to {}, and this node {} to {}",
                                     challenge.oldest_version, challenge.newest_version, wire::kOldestVersion,
                                     wire::kVersion));
  }
  const crypto::Ephemeral ephemeral = fresh_ephemeral(commons_.loop.random());
  Handshake hello = greet(challenge, Step::kHello, ephemeral);
  hello.is_behind_nat =
      challenge.seen_at && challenge.seen_at != digest_of(attempt.path->socket().flow().local, attempt.secret);
  hello.signature = commons_.keyring.identity().sign(kHelloPurpose, hello.transcript());
  // A new link loses what is in flight. So one that both ends still have gets the time to answer after all.
  const bool both_have_link = link_ && challenge.standing == commons_.process();
  dialler_.send_hello(hello, ephemeral, both_have_link ? kLastChance + measures().round_trip.value_or(0s) : 0s);
}

Handshake LinkKeeper::greet(const Handshake& heard, Step step, const crypto::Ephemeral& ephemeral) {
  Handshake own = heard.reply(step);
  own.standing = owner_.standing(member_);
  own.member = commons_.options.member;
  own.greeting = {.share = ephemeral.share(),
                  .incarnation = commons_.incarnation,
                  .window_bytes = terms().own_window_bytes,
                  .buffer_bytes = commons_.statistics.receive_buffer_bytes};
  own.succession = sign_succession(heard.standing);
  own.is_terse = true;
  return own;
}

std::optional<crypto::Signature> LinkKeeper::sign_succession(const Process& other) const {
  const auto sign = [this](const Process& process) {
    return commons_.keyring.identity().sign(kSuccessionPurpose, succession_of(commons_.self(), process));
  };
  const Process own = commons_.process();
  if (own.member != 0 && other.member == 0) return sign(kEveryLoneProcess);
  // Or a neighbour could have two processes sign each other away, or one member another.
  if (other.incarnation == 0 || !own.outranks(other) || !other.is_rival_of(own.member)) return std::nullopt;
  return sign(other);
}

void LinkKeeper::note_group(const crypto::PublicKey& key, const std::optional<crypto::Signature>& succession) {
  GroupProofs& proofs = *commons_.options.group_proofs;
  if (member_ == 0 || !succession || proofs.find(key) == succession || !is_proof_of_group(id_, key, *succession))
    return;
  proofs.by_key[key] = *succession;
  if (proofs.on_added) proofs.on_added();
}

std::optional<crypto::Signature> LinkKeeper::proof_of_group(const crypto::PublicKey& key) const {
  return member_ == 0 ? commons_.options.group_proofs->find(key) : std::nullopt;
}

void LinkKeeper::on_hello(const Handshake& hello, const crypto::Key& secret, const Flow& flow) {
  const Instant now = commons_.loop.now();
  if (link_ && peer_.welcome && peer_.nonce == hello.nonce) {
    if (link_->path().carries(flow) && porter_.may_answer(hello.nonce, flow.peer, now)) reply(flow, *peer_.welcome);
    return;
  }
  if (!porter_.accepts(hello.cookie, hello.nonce, flow.peer, now) || !hello.speaks_our_version()) return;
  if (!hello.is_terse) {
    const std::string reason = fmt::format("it {}", kTooOld);
    if (!link_) trouble_ = reason;
    return refuse(reason);
  }
  // One from a neighbour that only waited out this node's pause would lose what is in flight on a link that works.
  if (link_ && !announced_silent_ && hello.standing == commons_.process() &&
      hello.greeting.incarnation == peer_.incarnation) {
    return link_->connection().doubt(now);
  }
  // When hellos cross, the lower number's stands.
  const Dialler::Attempt* own = dialler_.attempt();
  if (own != nullptr && own->ephemeral && commons_.self() < id_) return;
  if (!hellos_.take(now)) return;
  const auto key = commons_.keyring.signing_key(id_, kHelloPurpose, hello.transcript(), hello.signature);
  if (!key) return refuse("its signature is wrong");
  Owner::Admission admission{.succession = proof_of_group(*key)};
  if (!admission.succession) admission = owner_.admit({hello.greeting.incarnation, member_});
  if (!admission.admitted) {
    Handshake dismissal = hello.reply(Step::kDismissal);
    dismissal.succession = admission.succession;
    return reply(flow, dismissal.encode(secret));
  }

  const crypto::Ephemeral ephemeral = fresh_ephemeral(commons_.loop.random());
  const std::optional<crypto::Key> agreed = ephemeral.agree(hello.greeting.share);
  if (!agreed) return refuse("its share is not valid");
  auto socket = commons_.listening->accept(flow);
  if (!socket) return refuse(fmt::format("this node cannot open a socket for it: {}", socket.error().message));
  Handshake welcome = greet(hello, Step::kWelcome, ephemeral);
  const Bytes transcript = transcript_of(hello, welcome);
  welcome.signature = commons_.keyring.identity().sign(kWelcomePurpose, transcript);
  const Datagrams answer = welcome.encode(secret);
  reply(flow, answer);
  Path::Listener& listener = *this;
  adopt(std::make_unique<Path>(commons_, id_, std::move(*socket), listener), hello, *key, *agreed, transcript);
  peer_.welcome = answer;
}

void LinkKeeper::on_welcome(const Handshake& welcome, Dialler::Attempt& attempt) {
  if (!attempt.ephemeral) return;
  if (!welcome.is_terse) {
    ++commons_.statistics.failed_handshakes;
    return dialler_.fail(fmt::format("it {}", kTooOld));
  }
  const Bytes transcript = transcript_of(attempt.said, welcome);
  const auto key = commons_.keyring.signing_key(id_, kWelcomePurpose, transcript, welcome.signature);
  const std::optional<crypto::Key> agreed = attempt.ephemeral->agree(welcome.greeting.share);
  if (!key || !agreed) {
    ++commons_.statistics.failed_handshakes;
    return dialler_.fail("its signature or its share is wrong");
  }
  const std::optional<crypto::Signature> succession = proof_of_group(*key);
  if (!succession) return adopt(std::move(attempt.path), welcome, *key, *agreed, transcript);
  // The other end has the link already, so only its close can carry the proof.
  std::unique_ptr<Path> path = std::move(attempt.path);
  dismiss(kKeyIsAGroups, {});
  open_link(std::move(path), welcome, *agreed, transcript);
  drop_link(kKeyIsAGroups, {succession});
}

void LinkKeeper::ask_for_renewal() {
  if (!link_ || commons_.keyring.accepts(id_, peer_.key)) return peer_.must_renew_by.reset();
  const Instant now = commons_.loop.now();
  const std::vector<crypto::Key>& secrets = commons_.keyring.secrets(id_);
  peer_.must_renew_by = peer_.must_renew_by.value_or(now + kLongestRenewal);
  if (commons_.map().enrolment(id_).standing(peer_.key) != network::KeyStanding::kRetired || secrets.empty() ||
      now >= peer_.must_renew_by) {
    return drop_link("its key has left the map");
  }
  send_on_link({.step = Step::kRenew, .from = commons_.self(), .to = id_, .nonce = peer_.nonce}, secrets.front());
  renewal_.set_after(kAskForRenewalEvery);
}

void LinkKeeper::ask_for_succession(const Process& older) {
  const std::vector<crypto::Key>& secrets = commons_.keyring.secrets(id_);
  if (secrets.empty()) return;
  send_on_link({.step = Step::kRenew, .from = commons_.self(), .to = id_, .nonce = peer_.nonce, .standing = older},
               secrets.front());
  link_->connection().doubt(commons_.loop.now());
  flush_soon();
}

void LinkKeeper::on_renew(const Handshake& request, const crypto::Key& secret) {
  if (!link_ || request.nonce != peer_.nonce || !hellos_.take(commons_.loop.now())) return;
  Handshake renewal = request.reply(Step::kRenewal);
  renewal.signature = commons_.keyring.identity().sign(kRenewalPurpose, renewal_of(commons_.self(), peer_.binding));
  renewal.standing = request.standing;
  renewal.succession = sign_succession(request.standing);
  send_on_link(renewal, secret);
}

void LinkKeeper::on_renewal(const Handshake& renewal) {
  if (link_ && renewal.nonce == peer_.nonce && renewal.succession)
    owner_.retire(renewal.standing.incarnation, *renewal.succession);
  if (!link_ || !peer_.must_renew_by || !hellos_.take(commons_.loop.now())) return;
  const auto key =
      commons_.keyring.signing_key(id_, kRenewalPurpose, renewal_of(id_, peer_.binding), renewal.signature);
  if (!key) return;
  peer_.key = *key;
  peer_.must_renew_by.reset();
  note_group(*key, renewal.succession);
  log_info("link_renewed", {{"neighbour", name()}});
}

void LinkKeeper::send_on_link(const Handshake& said, const crypto::Key& secret) {
  Handshake own = said;
  own.member = commons_.options.member;
  const Datagrams datagram = own.encode(secret);
  count_sent(datagram.bytes.size() + link_->path().socket().ip_udp_bytes());
  link_->path().send(datagram);
}

void LinkKeeper::open_link(std::unique_ptr<Path> path, const Handshake& theirs, const crypto::Key& agreed,
                           ByteView transcript) {
  dialler_.stop();
  LinkTerms agreed_terms = terms();
  agreed_terms.peer_is_behind_nat = theirs.is_behind_nat;
  agreed_terms.mtu = path->mtu();
  agreed_terms.ip_udp_bytes = path->socket().ip_udp_bytes();
  agreed_terms.peer_window_bytes = std::min(agreed_terms.peer_window_bytes, theirs.greeting.window_bytes);
  agreed_terms.buffer_bytes = std::min(
      {theirs.greeting.buffer_bytes, commons_.statistics.receive_buffer_bytes, commons_.statistics.send_buffer_bytes});
  const Instant now = commons_.loop.now();
  auto connection = std::make_unique<Connection>(agreed_terms, link_key(agreed, transcript, commons_.self()),
                                                 link_key(agreed, transcript, id_), account_, now);
  Path::Listener& listener = *this;
  link_ = std::make_unique<Link>(commons_, id_, listener, std::move(path), std::move(connection),
                                 theirs.step == Step::kWelcome);
  peer_ = {.incarnation = theirs.greeting.incarnation,
           .since = now,
           .nonce = theirs.nonce,
           .binding = crypto::derive_key(agreed, "relaymesh link binding 1", transcript)};
}

void LinkKeeper::adopt(std::unique_ptr<Path> path, const Handshake& theirs, const crypto::PublicKey& key,
                       const crypto::Key& agreed, ByteView transcript) {
  note_group(key, theirs.succession);
  owner_.displace(member_, theirs);
  announce_loss(wire::LinkLoss::kClosed);
  open_link(std::move(path), theirs, agreed, transcript);
  dialler_.rest_until({});
  peer_.key = key;
  porter_.void_cookies(commons_.loop.random());
  trouble_.clear();
  refusal_.clear();
  ++commons_.statistics.connections;
  log_info("link_up", {{"neighbour", name()}});
  announced_up_ = true;
  owner_.on_up(member_);
}

}  // namespace relaymesh::io
