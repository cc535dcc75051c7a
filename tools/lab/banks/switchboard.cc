#include "lab/banks/switchboard.h"

#include <algorithm>

#include "lab/banks/lean_client.h"

namespace relaymesh::lab {
namespace {

constexpr Duration kProbeEvery = 200ms;
constexpr Duration kProbePatience = 500ms;

}  // namespace

Result<std::unique_ptr<Switchboard>> Switchboard::create(io::EventLoop& loop,
                                                         std::map<std::string, io::HttpClientOptions> members) {
  std::unique_ptr<Switchboard> board(new Switchboard(loop));
  for (auto& [number, options] : members) {
    Member& member = board->members_.emplace_back(Member{number, std::move(options)});
    member.client = make_lean_client(loop, member.options);
    RM_ASSIGN(member.prober, io::HttpClient::create(loop, member.options));
  }
  if (members.size() > 1) board->probe();
  return board;
}

io::HttpClient& Switchboard::new_line() {
  if (members_.size() == 1) return *members_.front().client;
  return lines_.emplace_back(*this, lines_.size());
}

void Switchboard::Line::call(io::HttpCall call, Callback done) {
  board_.call(first_, std::move(call), [this, done = std::move(done)](Result<io::HttpResponse> answer) {
    const std::string_view number = answer ? answer->headers.find("Relaymesh-Owner").value_or("") : "";
    const auto owner = std::ranges::find(board_.members_, number, &Member::number);
    if (owner != board_.members_.end()) first_ = owner - board_.members_.begin();
    done(std::move(answer));
  });
}

void Switchboard::call(size_t first, io::HttpCall call, io::HttpClient::Callback done) {
  size_t skipped = 0;
  while (skipped < members_.size() && !members_[(first + skipped) % members_.size()].ready) ++skipped;
  Member& member = members_[(first + skipped) % members_.size()];
  member.calls[++calls_] = std::move(done);
  member.client->call(std::move(call), [&member, number = calls_](Result<io::HttpResponse> answer) {
    member.calls.extract(number).mapped()(std::move(answer));
  });
}

void Switchboard::probe() {
  timer_.set_after(kProbeEvery);
  for (Member& member : members_) {
    if (std::exchange(member.probing, true)) continue;
    member.prober->call({.target = "/readyz", .patience = kProbePatience},
                        [this, &member](const Result<io::HttpResponse>& answer) {
                          member.probing = false;
                          member.ready = answer && answer->status == 200;
                          if (!member.ready && std::ranges::any_of(members_, &Member::ready)) leave(member);
                        });
  }
}

void Switchboard::leave(Member& member) {
  if (member.calls.empty()) return;
  member.client = make_lean_client(loop_, member.options);
  for (const auto& [number, done] : std::exchange(member.calls, {})) done(fail("the member is not ready"));
}

}  // namespace relaymesh::lab
