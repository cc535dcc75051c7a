#include "io/event_loop.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <future>
#include <map>
#include <span>

#include "base/check.h"
#include "base/descriptor.h"
#include "io/processors.h"
#include "io/timer_queue.h"
#include "io/worker_pool.h"

namespace relaymesh::io {
namespace {

constexpr size_t kMostComputeThreads = 8;
constexpr size_t kMostDiskThreads = 16;
constexpr Duration kThreadRetryTime = 1s;
constexpr int kBackgroundNiceness = 19;
/// Tasks beget tasks. Following them this far before polling again lets their writes leave together.
constexpr int kRoundsInATurn = 8;
/// How long a busy loop that gathers its input sleeps, unless a timer is due.
constexpr Duration kGatherTime = 1ms;
/// Descriptors, or timers, that are still to be served after this wait for the next turn, so that the others go
/// between.
constexpr Duration kLongestServing = 10ms;
/// A loop that keeps up has shorter turns than this.
constexpr Duration kLeastLag = 5 * kLongestServing;

/// Time awake adds to it, and time asleep takes off a part of its length. So it is high after `threshold` without a
/// break, or when the loop is awake for more than 1 / (1 + `sleep_divisor`) of the time.
struct Load {
  Duration threshold;
  int sleep_divisor;
  Duration level{};

  void add(Duration awake, Duration asleep) {
    level = std::max(std::min(level + awake, 2 * threshold) - asleep / sleep_divisor, Duration::zero());
  }
  [[nodiscard]] bool is_high(Duration awake_since) const { return level + awake_since > threshold; }
};

/// The longest of the turns that ended lately. It fades as time passes.
class LongestTurn {
 public:
  void add(Duration length, Instant ended) {
    if (length < at(ended)) return;
    length_ = std::min(length, kLongest);
    ended_ = ended;
  }
  [[nodiscard]] Duration at(Instant now) const { return length_ - (now - ended_) / kMemoryPerLength; }

 private:
  static constexpr Duration kLongest = 1s;
  static constexpr int kMemoryPerLength = 8;

  Duration length_{};
  Instant ended_;
};

Duration cpu_time_of_thread() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec / 1000 * 1us;
}

/// Tells a loop with much to do from one that only waits for a processor, which more threads would only add to.
class Toil {
 public:
  /// Counts from the first call.
  bool is_proved() {
    if (is_proved_) return true;
    const Duration now = cpu_time_of_thread();
    began_ = std::min(began_, now);
    return is_proved_ = now - began_ >= kEnough;
  }

 private:
  static constexpr Duration kEnough = 5ms;

  Duration began_ = Duration::max();
  bool is_proved_ = false;
};

std::atomic<int> signal_pipe_input{-1};

void forward_signal(int number) {
  const int saved = errno;
  const auto byte = static_cast<uint8_t>(number);
  [[maybe_unused]] const ssize_t written = ::write(signal_pipe_input, &byte, 1);
  errno = saved;
}

int wait_for_events(int epoll, std::span<epoll_event> events, std::optional<Duration> timeout) {
  // Kernels before 5.11, and some sandboxes, have only the call that counts in milliseconds.
  static const bool precise = epoll_pwait2(-1, events.data(), 1, nullptr, nullptr) < 0 && errno == EBADF;
  if (!timeout) return epoll_wait(epoll, events.data(), events.size(), -1);
  if (!precise) {
    const auto ms = std::chrono::ceil<std::chrono::milliseconds>(std::min<Duration>(*timeout, 1h));
    return epoll_wait(epoll, events.data(), events.size(), ms.count());
  }
  const timespec span{.tv_sec = *timeout / 1s, .tv_nsec = *timeout % 1s / 1ns};
  return epoll_pwait2(epoll, events.data(), events.size(), &span, nullptr);
}

}  // namespace

struct EventLoop::State {
  struct Job {
    Task work;
    Task done;
  };

  explicit State(EventLoop& owner) : loop(owner), woke_at(owner.now()) {
    // Edge-triggered, so that it never needs to be read.
    epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
    RM_CHECK(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, alarm.get(), &event) == 0);
  }

  void turn() {
    poll();
    Instant time = loop.now();
    const Instant until = time + kLongestServing;
    for (int round = 0; round < kRoundsInATurn && time <= until; ++round, time = loop.now()) {
      const bool fired = timers.run_due(time, [&] { return loop.now() > until; });
      const bool ran = run_posted();
      if (!run_compute_jobs() && !fired && !ran) break;
    }
    for (size_t i = 0; i < end_of_turn.size(); ++i) std::exchange(end_of_turn[i], nullptr)();
    end_of_turn.clear();
  }

  void poll() {
    const bool goes_on = !ready.empty();
    if (!goes_on) wait();
    if (goes_on || ready.size() == events.size()) serve_urgent();
    for (const Instant until = loop.now() + kLongestServing; !ready.empty();) {
      const epoll_event event = ready.front();
      ready = ready.subspan(1);
      if (event.data.ptr != nullptr) serve(*static_cast<Watch*>(event.data.ptr), event.events);
      if (!ready.empty() && loop.now() > until) break;
    }
  }

  void serve_urgent() {
    for (size_t i = 0; i < urgent.size(); ++i) {
      if (urgent[i] != nullptr) serve(*urgent[i], EPOLLIN | EPOLLOUT);
    }
  }

  static void serve(const Watch& watch, uint32_t events) {
    const uint32_t happened = (events & (EPOLLERR | EPOLLHUP)) != 0 ? EPOLLIN | EPOLLOUT | EPOLLERR : events;
    const uint32_t wanted = happened & watch.events_;
    const Watch::Callback callback = watch.callback_;
    if (wanted != 0) callback((wanted & EPOLLIN) != 0, (wanted & EPOLLOUT) != 0);
  }

  void wait() {
    const Instant slept_at = loop.now();
    std::optional<Duration> timeout;
    if (const auto next = timers.next()) timeout = std::max(*next - slept_at, Duration::zero());
    {
      const std::lock_guard lock(mutex);
      if (stopping || !posted.empty() || !compute_jobs.empty() || !end_of_turn.empty()) timeout = Duration::zero();
      sleeping = timeout != Duration::zero();
    }
    const int count = should_gather(timeout) ? gather(timeout) : wait_for_events(epoll.get(), events, timeout);
    sleeping = false;
    if (woke_at != Instant()) longest_turn.add(slept_at - woke_at, slept_at);
    const Duration awake = slept_at - std::exchange(woke_at, loop.now());
    brief_load.add(awake, woke_at - slept_at);
    lasting_load.add(awake, woke_at - slept_at);
    if (lasting_load.level == Duration::zero()) toil = {};

    ready = std::span(events).first(std::max(count, 0));
  }

  /// Not while a writer waits: its socket would run dry.
  [[nodiscard]] bool should_gather(std::optional<Duration> timeout) const {
    return gathers_input && waiting_writers == 0 && timeout != Duration::zero() && loop.busy();
  }

  int gather(std::optional<Duration> timeout) {
    const int count = wait_for_events(epoll.get(), events, Duration::zero());
    if (count != 0) return count;
    std::this_thread::sleep_for(std::min(timeout.value_or(kGatherTime), kGatherTime));
    return wait_for_events(epoll.get(), events, Duration::zero());
  }

  bool run_posted() {
    {
      const std::lock_guard lock(mutex);
      if (posted.empty()) return false;
      running.swap(posted);
    }
    for (Task& task : running) std::exchange(task, nullptr)();
    running.clear();
    return true;
  }

  /// A loop with time to spare runs these itself, which saves two wake-ups and keeps the bytes in its cache.
  bool run_compute_jobs() {
    if (compute_jobs.empty()) return false;
    for (Job& job : std::exchange(compute_jobs, {})) {
      if (loop.overworked()) {
        submit(compute_pool, std::move(job));
      } else {
        std::exchange(job.work, nullptr)();
        job.done();
      }
    }
    return true;
  }

  void submit(WorkerPool& pool, Job job) {
    run_in(pool, [this, job = std::move(job)]() mutable {
      std::exchange(job.work, nullptr)();
      loop.post(std::move(job.done));
    });
  }

  /// With no thread to be had, the loop does short work itself, and long work waits for one.
  void run_in(WorkerPool& pool, Task task) {
    if (pool.submit(task)) return;
    if (&pool != &background_pool) return loop.post(std::move(task));
    loop.schedule(loop.now() + kThreadRetryTime, [this, &pool, task = std::move(task)] { run_in(pool, task); });
  }

  /// What a task holds may cancel timers or post more tasks as it goes.
  void drop_tasks() {
    while (timers.next() || !posted.empty() || !end_of_turn.empty() || !compute_jobs.empty()) {
      timers.cancel_all();
      std::exchange(posted, {});
      std::exchange(end_of_turn, {});
      std::exchange(compute_jobs, {});
    }
  }

  void wake() {
    if (sleeping.exchange(false)) eventfd_write(alarm.get(), 1);
  }

  void run_signal_task() {
    uint8_t number = 0;
    if (::read(signal_output.get(), &number, 1) != 1) return;
    for (const Task& task : std::vector(signal_tasks.at(number))) task();
  }

  EventLoop& loop;
  Descriptor epoll{epoll_create1(EPOLL_CLOEXEC)};
  Descriptor alarm{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::array<epoll_event, 64> events{};
  std::span<epoll_event> ready;  ///< Those that are still to be served.
  std::vector<Watch*> urgent;    ///< Null where one has gone.
  Random random = Random::from_system();
  Instant woke_at;
  Load brief_load{.threshold = 2ms, .sleep_divisor = 2};
  /// One large batch is a few milliseconds of work, and is through sooner on the loop than by way of other threads.
  Load lasting_load{.threshold = 30ms, .sleep_divisor = 1};
  Toil toil;
  LongestTurn longest_turn;
  bool gathers_input = false;
  int waiting_writers = 0;

  Descriptor signal_input;
  Descriptor signal_output;
  std::optional<Watch> signal_watch;
  std::map<int, std::vector<Task>> signal_tasks;

  TimerQueue timers;
  std::vector<Task> end_of_turn;
  std::vector<Job> compute_jobs;
  std::vector<Task> running;

  std::mutex mutex;
  std::vector<Task> posted;
  std::atomic<bool> sleeping = false;
  std::atomic<bool> stopping = false;

  WorkerPool compute_pool{"compute", std::min(usable_processors(), kMostComputeThreads), 0};
  WorkerPool disk_pool{"disk", kMostDiskThreads, 0};
  WorkerPool in_turn_pool{"disk", 1, 0};
  WorkerPool background_pool{"background", usable_processors(), kBackgroundNiceness};
};

EventLoop::EventLoop() : state_(std::make_unique<State>(*this)) {}

EventLoop::~EventLoop() {
  for (const auto& [number, task] : state_->signal_tasks) std::signal(number, SIG_DFL);
  // Workers and waiting tasks reach the state through this object, so it stays until they are gone.
  state_->background_pool.close();
  state_->in_turn_pool.close();
  state_->disk_pool.close();
  state_->compute_pool.close();
  state_->signal_watch.reset();
  state_->drop_tasks();
}

void EventLoop::run() {
  while (!state_->stopping) state_->turn();
  state_->compute_pool.drain();
  state_->disk_pool.drain();
  state_->in_turn_pool.drain();
  state_->stopping = false;
}

void EventLoop::stop() {
  const std::lock_guard lock(state_->mutex);
  state_->stopping = true;
  state_->wake();
}

void EventLoop::post(Task task) {
  {
    const std::lock_guard lock(state_->mutex);
    state_->posted.push_back(std::move(task));
  }
  state_->wake();
}

void EventLoop::at_end_of_turn(Task task) { state_->end_of_turn.push_back(std::move(task)); }

void EventLoop::on_signals(std::initializer_list<int> signals, Task task) {
  State& state = *state_;
  if (!state.signal_watch) {
    std::array<int, 2> ends{};
    RM_CHECK(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) == 0);
    state.signal_output = Descriptor(ends[0]);
    state.signal_input = Descriptor(ends[1]);
    signal_pipe_input = ends[1];
    state.signal_watch.emplace(*this, ends[0], [&state](bool, bool) { state.run_signal_task(); }).want(true, false);
  }
  for (const int number : signals) {
    state.signal_tasks[number].push_back(task);
    std::signal(number, forward_signal);
  }
}

void EventLoop::stop_on_termination() {
  on_signals({SIGINT, SIGTERM}, [this] { stop(); });
}

void EventLoop::gather_input_when_busy() { state_->gathers_input = true; }

bool EventLoop::busy() const { return state_->brief_load.is_high(now() - state_->woke_at); }

bool EventLoop::overworked() const {
  return state_->lasting_load.is_high(now() - state_->woke_at) && state_->toil.is_proved();
}

Duration EventLoop::lag() const {
  if (state_->woke_at == Instant()) return Duration::zero();
  const Instant time = now();
  const Duration longest = std::max(state_->longest_turn.at(time), time - state_->woke_at);
  return longest >= kLeastLag ? longest : Duration::zero();
}

Instant EventLoop::now() const { return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()); }

WallTime EventLoop::wall_time() const {
  return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
}

Random& EventLoop::random() { return state_->random; }

Runtime::TimerId EventLoop::schedule(Instant when, Task task) { return state_->timers.add(when, std::move(task)); }

void EventLoop::cancel(TimerId id) { state_->timers.cancel(id); }

void EventLoop::offload(Work kind, Task job, Task done) {
  State::Job both{std::move(job), std::move(done)};
  switch (kind) {
    case Work::kCompute:
      return state_->compute_jobs.push_back(std::move(both));
    case Work::kDisk:
      return state_->submit(state_->disk_pool, std::move(both));
    case Work::kDiskInTurn:
      return state_->submit(state_->in_turn_pool, std::move(both));
    case Work::kBackground:
      return state_->submit(state_->background_pool, std::move(both));
  }
}

Watch::Watch(EventLoop& loop, int descriptor, Callback callback, Urgency urgency)
    : loop_(loop), descriptor_(descriptor), callback_(std::move(callback)), urgency_(urgency) {
  if (urgency != Urgency::kEveryTurn) return;
  std::vector<Watch*>& urgent = loop.state_->urgent;
  const auto place = std::ranges::find(urgent, nullptr);
  (place == urgent.end() ? urgent.emplace_back() : *place) = this;
}

Watch::~Watch() {
  want(false, false);
  if (urgency_ == Urgency::kEveryTurn) *std::ranges::find(loop_.state_->urgent, this) = nullptr;
  for (epoll_event& event : loop_.state_->ready) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

void Watch::want(bool reading, bool writing) {
  set_events((reading ? uint32_t{EPOLLIN} : 0) | (writing ? uint32_t{EPOLLOUT} : 0));
}

void Watch::want_errors() { set_events(EPOLLERR); }

void Watch::set_events(uint32_t events) {
  if (events == events_) return;
  // With no interest it leaves the set, or a hang-up would be reported for ever.
  const int change = events_ == 0 ? EPOLL_CTL_ADD : events == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
  epoll_event event{.events = events, .data = {.ptr = this}};
  RM_CHECK(epoll_ctl(loop_.state_->epoll.get(), change, descriptor_, &event) == 0);
  loop_.state_->waiting_writers += int{(events & EPOLLOUT) != 0} - int{(events_ & EPOLLOUT) != 0};
  events_ = events;
}

LoopThread::LoopThread() : thread_([this] { loop_.run(); }) {}

LoopThread::~LoopThread() {
  loop_.stop();
  thread_.join();
}

std::unique_ptr<LoopThread> LoopThread::try_start() {
  try {
    return std::make_unique<LoopThread>();
  } catch (const std::system_error&) {
    return nullptr;
  }
}

void LoopThread::call(const Task& task) {
  const auto done = std::make_shared<std::promise<void>>();
  loop_.post([&task, done] {
    task();
    done->set_value();
  });
  done->get_future().wait();
}

}  // namespace relaymesh::io
