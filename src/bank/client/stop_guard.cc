#include "bank/client/stop_guard.h"

#include <unistd.h>

#include <atomic>
#include <csignal>

namespace relaymesh::bank {
namespace {

std::atomic<int> stop_guards = 0;
std::atomic<int> stop_signal = 0;

/// Safe in a signal handler.
void stop_unless_guarded() {
  if (stop_signal == 0 || stop_guards > 0) return;
  std::signal(stop_signal, SIG_DFL);
  std::raise(stop_signal);
  // The kernel spares the first process of a container.
  ::_exit(128 + stop_signal);
}

void on_stop_signal(int number) {
  stop_signal = number;
  stop_unless_guarded();
}

}  // namespace

void StopGuard::catch_signals() {
  struct sigaction action {};
  action.sa_handler = on_stop_signal;
  action.sa_flags = SA_RESTART | SA_NODEFER;
  for (const int number : {SIGHUP, SIGINT, SIGQUIT, SIGTERM}) {
    struct sigaction before {};
    if (::sigaction(number, nullptr, &before) == 0 && before.sa_handler != SIG_IGN)
      ::sigaction(number, &action, nullptr);
  }
}

bool StopGuard::is_stop_asked() { return stop_signal != 0; }

StopGuard::StopGuard() {
  ++stop_guards;
  if (!is_stop_asked()) return;
  --stop_guards;
  stop_unless_guarded();
  while (true) ::pause();
}

StopGuard::~StopGuard() {
  --stop_guards;
  stop_unless_guarded();
}

}  // namespace relaymesh::bank
