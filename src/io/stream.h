#pragma once

#include <span>

#include "base/buffer.h"
#include "base/result.h"

namespace relaymesh::io {

/// No Stream call calls these before it returns. Either may destroy the stream.
class StreamListener {
 public:
  virtual ~StreamListener() = default;

  /// Repeats for as long as reading is on, and `read` has bytes or an error to give.
  virtual void on_readable() = 0;
  /// Follows a "no" from `writable`.
  virtual void on_writable() = 0;
};

/// An ordered stream of bytes each way, on one loop. Destroying it closes it, and drops what is unsent.
class Stream {
 public:
  virtual ~Stream() = default;

  /// Reading starts on.
  virtual void set_listener(StreamListener& listener) = 0;
  virtual void set_reading(bool on) = 0;
  /// Fills the pieces in order, and returns how many bytes it gave: zero if none are ready. An error is the
  /// end of the stream, whether clean or not, and says why.
  virtual Result<size_t> read(std::span<const MutableBytes> pieces) = 0;
  Result<size_t> read_into(MutableBytes room) { return read({&room, 1}); }

  /// Always takes the bytes. All that is written in one turn of the loop leaves together.
  virtual void write(Buffer bytes) = 0;
  /// Whether bytes written now would leave soon.
  virtual bool writable() = 0;
};

}  // namespace relaymesh::io
