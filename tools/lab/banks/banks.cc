#include "lab/banks/banks.h"

#include <sys/resource.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "lab/banks/collector.h"
#include "lab/banks/submitter.h"
#include "lab/banks/switchboard.h"

namespace relaymesh::lab {
namespace {

/// A request costs about as much CPU as this many bytes.
constexpr double kRequestBytes = 80e3;
/// What one thread is given in a second. On a busy machine it waits for a core as long as it runs, and once it is full
/// a large upload hardly moves, which stalls its whole session.
constexpr double kThreadBytes = 150e6;
/// A bank's side is split until a thread has room for this many desks, so that a hub's work falls on many threads.
constexpr double kDesksOfAThread = 4;
/// Beside one for each channel.
constexpr size_t kLeastConnections = 4;
constexpr size_t kMostSharedConnections = 12'000;
/// What an HTTP client holds beside its connections, and what the supervisor does beside a timer for each node.
constexpr size_t kClientDescriptors = 3;
constexpr size_t kSupervisorDescriptors = 200;

size_t connections_to_share(size_t set_aside) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  // A client takes a few more with every 64 connections.
  const size_t usable = limit.rlim_cur / 16 * 15;
  return std::min(usable - std::min(usable, set_aside), kMostSharedConnections);
}

}  // namespace

/// One end of one channel.
struct Banks::Duty {
  Channel channel;
  uint64_t batches = 0;
  double work_bytes = 0;
};

/// Some channels of one bank's sending or receiving side. A small bank has one desk for each side.
struct Banks::Desk {
  NodeId bank{};
  bool sending = false;
  std::vector<Channel> channels;
  uint64_t batches = 0;
  double work_bytes = 0;

  WaitingRoom room;
  io::LoopThread* thread = nullptr;
  std::unique_ptr<Switchboard> gateway;
  std::vector<std::unique_ptr<Submitter>> submitters;
  std::vector<std::unique_ptr<Collector>> collectors;
};

Banks::Banks() = default;

Result<std::unique_ptr<Banks>> Banks::start(const Script& script, const Layout& layout) {
  const Workload& workload = script.workload;
  std::unique_ptr<Banks> banks(new Banks);
  std::map<std::pair<NodeId, bool>, std::vector<Duty>> sides;
  double work_bytes = 0;
  uint64_t to_read = 0;
  for (const auto& [channel, batches] : workload.by_channel) {
    Duty duty{channel, batches.size()};
    for (const BatchIndex batch : batches)
      duty.work_bytes += static_cast<double>(workload.batches[batch].bytes) + kRequestBytes;
    const network::Session& session = workload.network.sessions()[channel.session];
    for (const auto& [bank, sending] : {std::pair{session.from, true}, std::pair{session.to, false}}) {
      if (!layout.has_clients(bank, sending ? session.to : session.from)) continue;
      sides[{bank, sending}].push_back(duty);
      (sending ? banks->to_submit_ : to_read) += duty.batches;
      work_bytes += duty.work_bytes;
    }
  }

  const double wanted = 1 + work_bytes / kThreadBytes / std::max(1.0, workload.trace_ms() / 1e3);
  const size_t threads = std::min<size_t>(wanted, std::max(2U, std::thread::hardware_concurrency() / 2));
  const double desk_bytes = work_bytes / (threads == 1 ? 1 : kDesksOfAThread * static_cast<double>(threads));
  for (auto& [side, duties] : sides) banks->add_desks(side.first, side.second, std::move(duties), desk_bytes);
  std::ranges::sort(banks->desks_, std::greater(), &Desk::work_bytes);
  while (banks->threads_.size() < threads) banks->threads_.push_back(std::make_unique<io::LoopThread>());
  size_t set_aside = kSupervisorDescriptors + layout.berths.size();
  for (const Desk& desk : banks->desks_) set_aside += kClientDescriptors + kLeastConnections + desk.channels.size();
  const size_t shared = connections_to_share(set_aside);
  // Sending costs more than reading, so each thread gets an even part of both.
  std::vector<double> sending_loads(threads);
  std::vector<double> reading_loads(threads);
  for (Desk& desk : banks->desks_) {
    std::vector<double>& loads = desk.sending ? sending_loads : reading_loads;
    const auto lightest = std::ranges::min_element(loads);
    *lightest += desk.work_bytes;
    desk.thread = banks->threads_[lightest - loads.begin()].get();
    // Readers only collect on these, and need an eighth.
    const size_t share =
        shared * (desk.sending ? 7 : 1) / 8 * desk.batches / (desk.sending ? banks->to_submit_ : to_read);
    desk.room.places = share * 3 / 4;
    const size_t connections = kLeastConnections + desk.channels.size() + share;
    Status opened;
    desk.thread->call([&] { opened = banks->open(desk, layout, connections, script); });
    RM_TRY(opened);
  }
  return banks;
}

void Banks::add_desks(NodeId bank, bool sending, std::vector<Duty> duties, double desk_bytes) {
  double work_bytes = 0;
  for (const Duty& duty : duties) work_bytes += duty.work_bytes;
  const size_t first = desks_.size();
  const size_t count = std::min<size_t>(duties.size(), std::ceil(work_bytes / desk_bytes));
  for (size_t i = 0; i < count; ++i) desks_.push_back({bank, sending});
  std::ranges::stable_sort(duties, std::greater(), &Duty::work_bytes);
  for (Duty& duty : duties) {
    Desk& lightest = *std::ranges::min_element(std::span(desks_).subspan(first), {}, &Desk::work_bytes);
    lightest.channels.push_back(std::move(duty.channel));
    lightest.batches += duty.batches;
    lightest.work_bytes += duty.work_bytes;
  }
}

Status Banks::open(Desk& desk, const Layout& layout, size_t connections, const Script& script) {
  const Berth& gateway = layout.berth(desk.bank);
  io::EventLoop& loop = desk.thread->loop();
  std::map<std::string, io::HttpClientOptions> members;
  size_t number = 0;
  for (const NodeId slot : slots_of(script.workload.network, desk.bank, gateway.members.size())) {
    ++number;
    if (layout.berth(slot).local)
      members[std::to_string(number)] = {layout.berth(slot).api_url(), gateway.token, "", connections};
  }
  RM_ASSIGN(desk.gateway, Switchboard::create(loop, std::move(members)));
  for (const Channel& channel : desk.channels) {
    const BankContext context{script, loop, desk.gateway->new_line(), progress_};
    if (desk.sending) {
      const Berth& peer = layout.berth(script.workload.network.sessions()[channel.session].to);
      ReceiptChecker checker({gateway.name, gateway.public_key}, {peer.name, peer.public_key});
      // One stalled session must leave connections for the bank's others.
      desk.submitters.push_back(
          std::make_unique<Submitter>(context, channel, connections / 2, desk.room, std::move(checker)));
    } else {
      desk.collectors.push_back(std::make_unique<Collector>(context, channel));
    }
  }
  return {};
}

Banks::~Banks() {
  Record unwanted;
  close(true, unwanted);
  close(false, unwanted);
}

void Banks::stop_submitting(Record& record) { close(true, record); }
void Banks::stop_reading(Record& record) { close(false, record); }

void Banks::close(bool sending, Record& record) {
  for (Desk& desk : desks_) {
    if (desk.sending != sending || desk.thread == nullptr) continue;
    desk.thread->call([&] {
      for (const auto& submitter : desk.submitters) submitter->write_to(record);
      for (const auto& collector : desk.collectors) collector->write_to(record);
      desk.gateway.reset();
      desk.submitters.clear();
      desk.collectors.clear();
    });
  }
}

void Banks::finish_reading(const Workload& workload, const Record& record) {
  std::map<Channel, uint64_t> acknowledged_seq;
  for (const Submission& submission : record.submissions) {
    const Batch& batch = workload.batches[submission.batch];
    uint64_t& seq = acknowledged_seq[{batch.session, batch.channel}];
    seq = std::max(seq, submission.receipt_seq);
  }
  for (Desk& desk : desks_) {
    unfinished_inboxes_ += desk.collectors.size();
    desk.thread->call([&] {
      for (size_t i = 0; i < desk.collectors.size(); ++i) {
        const uint64_t seq = acknowledged_seq.try_emplace(desk.channels[i], UINT64_MAX).first->second;
        desk.collectors[i]->finish(seq, [this] { --unfinished_inboxes_; });
      }
    });
  }
}

}  // namespace relaymesh::lab
