#include <cstring>
#include <list>

#include "base/files.h"
#include "hop.h"
#include "io/acceptor.h"
#include "io/socket_stream.h"
#include "io/tls.h"
#include "support/certificate_file.h"
#include "support/loopback_map.h"

namespace relaymesh::bench {
namespace {

constexpr std::string_view kSettings = R"(global
  nbthread 1
  maxconn 16
  tune.bufsize 262144
defaults
  mode tcp
  timeout connect 5s
  timeout client 1h
  timeout server 1h
listen hop
  bind {0} ssl crt {1}
  server sink {2} ssl verify required ca-file {1}
)";

/// An end of a connection, which checks that all it reads is `burst`, over and over.
class End final : private io::StreamListener {
 public:
  End(std::unique_ptr<io::Stream> connection, Buffer burst, std::atomic<uint64_t>& carried_bytes)
      : stream(std::move(connection)), burst_(std::move(burst)), room_(burst_.size()), carried_bytes_(carried_bytes) {
    stream->set_listener(*this);
  }

  std::unique_ptr<io::Stream> stream;
  bool ended = false;

 private:
  void on_readable() override {
    const Result<size_t> bytes = stream->read_into(std::span(room_).subspan(offset_));
    ended = !bytes;
    if (ended) return stream->set_reading(false);
    RM_CHECK(std::memcmp(&room_[offset_], burst_.data() + offset_, *bytes) == 0);
    offset_ = (offset_ + *bytes) % room_.size();
    carried_bytes_ += *bytes;
  }
  void on_writable() override {}

  Buffer burst_;
  Bytes room_;
  size_t offset_ = 0;
  std::atomic<uint64_t>& carried_bytes_;
};

class ProxyHop final : public Hop {
 public:
  explicit ProxyHop(size_t symbol_bytes)
      : burst_(Buffer::allocate(kSymbolsInABurst * symbol_bytes)), process_([settings = write_settings()] {
          execl("/usr/sbin/haproxy", "haproxy", "-f", settings.c_str(), nullptr);
        }) {
    Random::from_seed(1).fill(burst_.writable());
    sink_thread_.call([&] {
      io::EventLoop& loop = sink_thread_.loop();
      acceptor_ = io::Acceptor::listen(loop, back_.address()).value();
      acceptor_->start(
          [&, tls = io::TlsContext::for_server(certificate_.path(), certificate_.path()).value()](auto fd) {
            add(sinks_, loop, tls, io::TlsSide::kServer, std::make_unique<io::SocketStream>(loop, std::move(fd)));
          });
    });
  }
  ~ProxyHop() override {
    source_thread_.call([&] { sources_.clear(); });
    sink_thread_.call([&] {
      sinks_.clear();
      acceptor_.reset();
    });
  }

  bool offer() override {
    sources_.remove_if([](const End& end) { return end.ended; });
    while (sources_.size() < 2) {
      add(sources_, source_loop(), client_tls_, io::TlsSide::kClient,
          std::make_unique<io::SocketStream>(source_loop(), front_.address()));
    }
    if (!std::ranges::all_of(sources_, [](End& end) { return end.stream->writable(); })) return false;
    for (End& end : sources_) end.stream->write(burst_);
    return true;
  }
  io::EventLoop& source_loop() override { return source_thread_.loop(); }
  [[nodiscard]] const Child& process() const override { return process_; }

 private:
  std::filesystem::path write_settings() {
    std::filesystem::path path = folder_.path() / "haproxy.cfg";
    RM_CHECK(
        replace_file(path, as_bytes(fmt::format(kSettings, front_.address(), certificate_.path(), back_.address()))));
    return path;
  }

  void add(std::list<End>& ends, io::EventLoop& loop, const io::TlsContext& tls, io::TlsSide side,
           std::unique_ptr<io::Stream> socket) {
    ends.emplace_back(std::make_unique<io::TlsStream>(loop, tls, side, std::move(socket)), burst_, carried_bytes);
  }

  ReservedPort front_;
  ReservedPort back_;
  ScratchFolder folder_;
  CertificateFile certificate_;
  io::TlsContext client_tls_ = io::TlsContext::for_client(certificate_.path()).value();
  Buffer burst_;
  Child process_;
  std::unique_ptr<io::Acceptor> acceptor_;
  std::list<End> sources_;
  std::list<End> sinks_;
  io::LoopThread source_thread_;
  io::LoopThread sink_thread_;
};

}  // namespace

std::unique_ptr<Hop> start_proxy(size_t symbol_bytes) { return std::make_unique<ProxyHop>(symbol_bytes); }

}  // namespace relaymesh::bench
