#pragma once

#include "coordinator/may_stop.h"
#include "coordinator/probe_desk.h"
#include "coordinator/roll_call.h"

namespace relaymesh::coordinator {

/// Takes a question about a stop through its steps. It calls the roll, plans without the relays, and has the senders
/// probe the routes of that plan. A yes is given only once they have. If a probe fails, it plans again.
class StopDesk {
 public:
  struct Mesh {
    std::function<Overview()> overview;
    /// These two keep what the overview points to alive on another thread.
    std::function<network::MapPtr()> map;
    std::function<std::shared_ptr<const Tier>()> tier;
  };
  /// An error says why the answer is not known.
  using Reply = std::function<void(Result<std::string> json)>;

  StopDesk(Runtime& runtime, Mesh mesh, StatusBoard& board, RollCall& roll_call, size_t threads);
  StopDesk(const StopDesk&) = delete;
  StopDesk& operator=(const StopDesk&) = delete;
  /// Ends the planning that is under way.
  ~StopDesk() { stop_.request_stop(); }

  void ask(StopQuestion question, Reply reply);
  ProbeDesk& probes() { return probes_; }

 private:
  struct Inquiry {
    StopQuestion question;
    Reply reply;
    network::MapPtr map;
    int plans = 0;
    std::set<planner::Route> probed;
    std::vector<planner::Trouble> troubles;
    std::set<NodeId> absent;  ///< The banks that were down when it planned.
    Result<StopAnswer> answer;
  };
  using InquiryPtr = std::shared_ptr<Inquiry>;

  void call_the_roll(const InquiryPtr& inquiry);
  void plan(const InquiryPtr& inquiry, const std::set<NodeId>& present);
  void probe(const InquiryPtr& inquiry);
  void weigh(const InquiryPtr& inquiry, const std::set<planner::Route>& asked, const ProbeDesk::Findings& findings);
  /// It replies if it is not.
  [[nodiscard]] bool has_its_map(const Inquiry& inquiry) const;

  Runtime& runtime_;
  Mesh mesh_;
  StatusBoard& board_;
  RollCall& roll_call_;
  size_t threads_;
  ProbeDesk probes_;
  std::stop_source stop_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::coordinator
