#pragma once

#include <deque>
#include <mutex>
#include <unordered_map>

#include "gateway/gateway.h"
#include "protocol/switch.h"

namespace relaymesh::gateway {

/// The loops that serve a gateway's peers, as the control loop reaches them. Until one is added, the control loop is
/// the only worker.
///
/// Tasks keep their order in each direction. While no thread runs, they run inside the call, so workers are put
/// together and taken apart by the control loop's thread alone.
class Workers {
 public:
  template <typename T>
  using Reply = std::function<void(T)>;
  /// Runs on a worker, so it holds only values. It replies at most once, now or later. If it drops the reply, `done` is
  /// dropped too.
  template <typename T>
  using Question = std::function<void(Gateway&, Reply<T>)>;

  Workers(io::EventLoop& loop, Gateway& front) : loop_(loop), front_(front) {}
  Workers(const Workers&) = delete;
  Workers& operator=(const Workers&) = delete;
  ~Workers();

  void add(const std::function<std::unique_ptr<Gateway>(io::EventLoop&)>& make);
  /// Tasks go through the switch while there is one, so that no frame overtakes the map that it needs.
  void set_switch(protocol::Switch* through) { switch_ = through; }
  Status start();
  /// Blocks until each has done what it was told, and takes what they have said.
  void settle();
  /// The same, and then ends their threads.
  void halt();

  [[nodiscard]] bool are_apart() const { return !workers_.empty(); }
  [[nodiscard]] size_t count() const { return std::max<size_t>(workers_.size(), 1); }
  /// Expires with this.
  [[nodiscard]] std::weak_ptr<const void> presence() const { return presence_; }
  /// Only while no thread runs.
  [[nodiscard]] Gateway& at(size_t worker) const { return are_apart() ? *workers_[worker].gateway : front_; }

  void tell(size_t worker, std::function<void(Gateway&)> task);
  void tell_all(const std::function<void(Gateway&)>& task) {
    for (size_t worker = 0; worker < count(); ++worker) tell(worker, task);
  }
  /// The one call that is for a worker's thread.
  void tell_control(Task task);

  /// `done` never leaves the control loop, so it may hold anything.
  template <typename T>
  void ask(size_t worker, Question<T> question, Reply<T> done) {
    if (!is_running_) return question(at(worker), std::move(done));
    awaited_[++last_question_] = std::make_shared<Reply<T>>(std::move(done));
    auto reply = [this, open = std::make_shared<OpenQuestion>(*this, last_question_)](T answer) {
      tell_control([this, number = std::exchange(open->number, 0), answer = std::move(answer)]() mutable {
        if (const auto awaited = awaited_.extract(number))
          (*std::static_pointer_cast<Reply<T>>(awaited.mapped()))(std::move(answer));
      });
    };
    tell(worker,
         [question = std::move(question), reply = std::move(reply)](Gateway& gateway) { question(gateway, reply); });
  }

  /// Gives the first worker's answer, to which `T::add` has added the others in their order.
  template <typename T>
  void ask_all(const Question<T>& question, Reply<T> done) {
    struct Round {
      std::vector<std::optional<T>> answers;
      size_t open;
      Reply<T> done;
    };
    const auto round = std::make_shared<Round>(Round{std::vector<std::optional<T>>(count()), count(), std::move(done)});
    for (size_t worker = 0; worker < round->answers.size(); ++worker) {
      ask<T>(worker, question, [round, worker](T answer) {
        round->answers[worker] = std::move(answer);
        if (--round->open > 0) return;
        T& sum = *round->answers.front();
        for (std::optional<T>& other : std::span(round->answers).subspan(1)) sum.add(std::move(*other));
        round->done(std::move(sum));
      });
    }
  }
  /// The same for a question that is answered at once.
  template <typename Look, typename T = std::invoke_result_t<Look, Gateway&>>
  void sum(Look look, std::type_identity_t<Reply<T>> done) {
    ask_all<T>([look](Gateway& gateway, const Reply<T>& reply) { reply(std::invoke(look, gateway)); }, std::move(done));
  }

 private:
  struct Worker {
    io::EventLoop loop;
    std::unique_ptr<Gateway> gateway;
    std::jthread thread;
  };

  struct OpenQuestion {
    OpenQuestion(Workers& workers, uint64_t number) : workers(workers), number(number) {}
    OpenQuestion(const OpenQuestion&) = delete;
    OpenQuestion& operator=(const OpenQuestion&) = delete;
    ~OpenQuestion() {
      if (number != 0) workers.tell_control([&all = workers.awaited_, number = number] { all.extract(number); });
    }

    Workers& workers;
    uint64_t number;  ///< Zero once it is answered.
  };

  void take_replies();

  io::EventLoop& loop_;
  Gateway& front_;
  std::deque<Worker> workers_;
  protocol::Switch* switch_ = nullptr;
  bool is_running_ = false;
  std::unordered_map<uint64_t, std::shared_ptr<void>> awaited_;
  uint64_t last_question_ = 0;
  std::mutex mutex_;
  std::vector<Task> replies_;
  std::shared_ptr<char> presence_ = std::make_shared<char>();
  Lifetime lifetime_;
};

}  // namespace relaymesh::gateway
