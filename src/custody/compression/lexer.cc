#include "custody/compression/lexer.h"

#include "custody/compression/vocabulary.h"
#include "store/segments.h"

namespace relaymesh::custody::markup {
namespace {

using Place = const uint8_t*;

constexpr size_t kHeadBytes = 120;
constexpr size_t kMostValuesInTag = 32;
constexpr size_t kMostCutBytes = 16;
constexpr size_t kRawClass = kClasses - 1;
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
/// Whatever lies between such an opener and its closer is text.
constexpr std::array<std::pair<std::string_view, std::string_view>, 3> kSections{
    {{"<![CDATA[", "]]>"}, {"<!--", "-->"}, {"<?", "?>"}}};

std::string_view text_between(Place begin, Place end) { return as_text(ByteView(begin, end)); }
auto letters_of(Block block) { return within(block | 0x20, 'a', 'z'); }
/// The digits, and "-.:".
auto numerals_of(Block block) { return within(block, '-', ':') & (block != '/'); }

// The scans below end at a `<`, and the slack after the input is full of those.

[[gnu::always_inline]] inline Place skip_blanks(Place at) {
  if (*at > ' ') return at;
  for (;; at += sizeof(Block)) {
    const Block block = block_at(at);
    const auto others = static_cast<uint16_t>(~bits_of((block == ' ') | within(block, '\t', '\n') | (block == '\r')));
    if (others != 0) return at + std::countr_zero(others);
  }
}

/// Null unless a word of the vocabulary begins here.
[[gnu::always_inline]] inline Place skip_word(Place word, const Vocabulary& vocabulary) {
  for (Place at = word;; at += sizeof(Block)) {
    const Block block = block_at(at);
    const uint32_t bytes = std::countr_zero(~bits_of(letters_of(block) | within(block, '0', '9') | (block == '-')));
    if (bytes < sizeof(Block)) return vocabulary.has(word, at + bytes - word) ? at + bytes : nullptr;
  }
}

/// A word, or two with a colon between them. Null unless that begins here.
[[gnu::always_inline]] inline Place skip_name(Place name, const Vocabulary& vocabulary) {
  const Place end = skip_word(name, vocabulary);
  return end != nullptr && *end == ':' ? skip_word(end + 1, vocabulary) : end;
}

/// A namespace, or a signature's algorithm.
bool takes_uri(std::string_view attribute) {
  return attribute == "xmlns" || attribute.starts_with("xmlns:") || attribute == "Algorithm";
}

/// Of a byte order mark and an XML declaration.
size_t prolog_bytes(std::string_view batch) {
  const size_t mark = batch.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  return mark + public_declaration_bytes(batch.substr(mark));
}

/// It reads every byte, wherever the first odd one is.
[[gnu::always_inline]] inline size_t class_of(Place begin, Place end) {
  std::array<uint32_t, kRawClass> outside{};
  for (Place at = begin; at < end; at += sizeof(Block)) {
    const Block block = block_at(at);
    const uint32_t own = (1U << std::min<size_t>(end - at, sizeof(Block))) - 1;
    outside[0] |= own & ~bits_of(numerals_of(block) | (block == '+') | (block == 'T') | (block == 'Z'));
    outside[1] |= own & ~bits_of(letters_of(block) | within(block, '0', '9') | (block == ' ') | (block == '-'));
    outside[2] |= own & bits_of(block >= 0x80);
  }
  return size_t{outside[0] != 0} * (1 + size_t{outside[1] != 0} + size_t{outside[2] != 0});
}

struct Scratch {
  using Part = std::array<uint8_t, store::kChunkBytes + kSlackBytes>;

  std::array<uint8_t, kMostCutBytes + sizeof(Part)> input;
  /// A value takes no more bytes in either than it has.
  Part markup;
  Part headers;
  std::array<Part, kClasses> pools;
};

class Lexer {
 public:
  /// The carry's cut bytes lie just before `begin`.
  Lexer(Scratch& scratch, Place begin, Place end, Carry& carry)
      : scratch_(scratch), begin_(begin), end_(end), carry_(carry), unwritten_(begin) {
    for (size_t i = 0; i < kClasses; ++i) pools_[i] = scratch.pools[i].data();
  }

  [[gnu::always_inline]] Split run(bool is_first) {
    // Where the last tag ended, and where the next may begin.
    Place text = begin_ + (is_first ? prolog_bytes(text_between(begin_, end_)) : 0);
    Place next = text;
    if (const Place cut = begin_ - std::exchange(carry_.cut, {}).size(); !carry_.closer.empty()) {
      next = skip_to_closer(cut);
    } else if (cut < begin_) {
      next = skip_section(cut);
    }
    for_each_byte(
        begin_, end_, '<', [&](Place open) __attribute__((always_inline)) {
          if (open < next) return true;
          // Most tags are a few letters.
          const Place name = open + (open[1] == '/' ? 2 : 1);
          Place close = name + std::countr_zero(~bits_of(letters_of(block_at(name))));
          size_t values = 0;
          if (*close != '>' || !vocabulary_.has(name, close - name)) close = skip_tag(name, values);
          if (close == nullptr) {
            next = skip_section(open);
            return true;
          }
          // A value that an edge may have cut is raw. Otherwise moving the edge would give the class of each prefix.
          if (text == begin_) {
            write_value(text, open, kRawClass);
          } else if (text != open && skip_blanks(text) != open) {
            write_value(text, open, class_of(text, open));
          }
          for (const auto& [from, to] : std::span(in_tag_).first(values)) write_value(from, to, class_of(from, to));
          text = close + 1;
          return true;
        });
    write_value(text, end_, kRawClass);
    append<64>(markup_, unwritten_, end_ - unwritten_);
    Split split{{scratch_.markup.data(), markup_}, {scratch_.headers.data(), headers_}};
    for (size_t i = 0; i < kClasses; ++i) split.pools[i] = {scratch_.pools[i].data(), pools_[i]};
    return split;
  }

 private:
  /// From a tag's name to its `>`, noting its values. Null unless it is markup.
  Place skip_tag(Place name, size_t& values) {
    if (const Place end = skip_name(name, vocabulary_); end != nullptr) {
      if (const Place close = *end == '>' ? end : skip_attributes(end, values); close != nullptr) return close;
    }
    if (*name == '!' || *name == '?') return nullptr;
    // Any other prefix is a value. It may be any text, since to ask for a name's syntax would tell of a secret's.
    Place colon = name;
    while (*colon != ':' && *colon != '<' && *colon != '>') ++colon;
    in_tag_[0] = {name, colon};
    values = 1;
    const Place end = *colon == ':' ? skip_word(colon + 1, vocabulary_) : nullptr;
    return end != nullptr ? skip_attributes(end, values) : nullptr;
  }

  /// From the end of a tag's name to its `>`, noting its values. Null unless the tag is strictly one.
  Place skip_attributes(Place at, size_t& values) {
    for (;;) {
      const Place name = skip_blanks(at);
      if (const Place close = *name == '/' ? name + 1 : name; *close == '>') return close;
      const Place name_end = name > at ? skip_name(name, vocabulary_) : nullptr;
      if (name_end == nullptr || values == kMostValuesInTag) return nullptr;
      const Place equals = skip_blanks(name_end);
      const Place quote = skip_blanks(equals + 1);
      if (*equals != '=' || (*quote != '"' && *quote != '\'')) return nullptr;
      for (at = quote + 1; *at != *quote; ++at) {
        if (*at == '<') return nullptr;
      }
      Place value = quote + 1;
      if (takes_uri(text_between(name, name_end))) value += public_uri_bytes(text_between(value, at));
      in_tag_[values++] = {value, at};
      ++at;
    }
  }

  /// From a `<` that begins no tag, to where the next tag may.
  Place skip_section(Place open) {
    const std::string_view rest = text_between(open, end_);
    for (const auto& [opener, closer] : kSections) {
      if (rest.starts_with(opener)) {
        carry_.closer = closer;
        return skip_to_closer(open + opener.size());
      }
      if (opener.starts_with(rest)) carry_.cut = rest;
    }
    return open;
  }

  Place skip_to_closer(Place from) {
    const std::string_view rest = text_between(from, end_);
    const size_t found = rest.find(carry_.closer);
    if (found != std::string_view::npos) return from + found + std::exchange(carry_.closer, {}).size();
    carry_.cut = rest.substr(rest.size() - std::min(rest.size(), carry_.closer.size() - 1));
    return end_;
  }

  /// With the markup before it.
  [[gnu::always_inline]] void write_value(Place from, Place to, size_t its_class) {
    size_t bytes = to - from;
    if (bytes == 0) return;
    append<64>(markup_, unwritten_, from - unwritten_);
    *markup_++ = 0;
    unwritten_ = to;
    append<32>(pools_[its_class], from, bytes);
    const bool is_short = bytes >> kLengthBits == 0;
    *headers_++ = its_class << kLengthBits | (is_short ? bytes : 0);
    for (; !is_short && bytes > 0; bytes >>= 7) *headers_++ = (bytes & 0x7f) | (bytes > 0x7f ? 0x80 : 0);
  }

  const Vocabulary& vocabulary_ = Vocabulary::get();
  Scratch& scratch_;
  Place begin_;
  Place end_;
  Carry& carry_;
  Place unwritten_;
  uint8_t* markup_ = scratch_.markup.data();
  uint8_t* headers_ = scratch_.headers.data();
  std::array<uint8_t*, kClasses> pools_{};
  std::array<std::pair<Place, Place>, kMostValuesInTag> in_tag_;
};

/// As much as fits before the slack, which it fills.
Place copy_with_slack(std::span<const Buffer> chunk, MutableBytes room) {
  uint8_t* end = room.data();
  for (const Buffer& piece : chunk)
    end = std::copy_n(piece.data(), std::min<size_t>(piece.size(), room.last(kSlackBytes).data() - end), end);
  std::memset(end, '<', kSlackBytes);
  return end;
}

}  // namespace

bool begins_as_xml(std::span<const Buffer> chunk) {
  std::array<uint8_t, kHeadBytes + kSlackBytes> head;
  const Place end = copy_with_slack(chunk, head);
  const bool has_mark = text_between(head.data(), end).starts_with(kByteOrderMark);
  const Place open = skip_blanks(&head[has_mark ? kByteOrderMark.size() : 0]);
  // What follows may be a secret, so it has no more say than whether it is text.
  const auto is_control = [](uint8_t byte) { return byte < ' ' && byte != '\t' && byte != '\n' && byte != '\r'; };
  return open < end && *open == '<' && std::none_of(open, end, is_control);
}

Split split(std::span<const Buffer> chunk, bool is_first, Carry& carry) {
  thread_local const auto scratch = std::make_unique_for_overwrite<Scratch>();
  RM_CHECK(size_of(chunk) <= store::kChunkBytes);
  if (is_first) carry = {};
  const MutableBytes room = std::span(scratch->input).subspan(kMostCutBytes);
  std::ranges::copy(carry.cut, room.data() - carry.cut.size());
  return Lexer(*scratch, room.data(), copy_with_slack(chunk, room), carry).run(is_first);
}

}  // namespace relaymesh::custody::markup
