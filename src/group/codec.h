#pragma once

#include <boost/describe/class.hpp>
#include <boost/describe/members.hpp>
#include <boost/mp11/algorithm.hpp>

#include "base/buffer.h"
#include "base/extensions.h"
#include "group/messages.h"
#include "store/segments.h"

// A struct is its fields in the order of its description. A whole message or file ends in extensions, which is
// the only way that one may grow.

namespace relaymesh::group {

BOOST_DESCRIBE_STRUCT(Term, (), (number, salt))
BOOST_DESCRIBE_STRUCT(Record, (), (term, owner, second, roster, former))
BOOST_DESCRIBE_STRUCT(Life, (), (member, boot))
BOOST_DESCRIBE_STRUCT(Listing, (), (member, address, is_removed, version))
BOOST_DESCRIBE_STRUCT(Directory, (), (listings))
BOOST_DESCRIBE_STRUCT(Place, (), (tenure, position))
BOOST_DESCRIBE_STRUCT(Holding, (), (exists, is_live, stamp, place, is_damaged))
BOOST_DESCRIBE_STRUCT(Inventory, (), (copies_era, records, holdings))
BOOST_DESCRIBE_STRUCT(Remarks, (), (era, last_era, has_sound_records))

template <typename T>
using FieldsOf = boost::describe::describe_members<T, boost::describe::mod_public>;

template <typename T>
concept Resizable = requires(T list) {
  list.clear();
};
template <typename T>
concept Iterable = requires(T list) {
  list.begin();
};

/// A Writer that refers to a long Buffer, and does not copy it.
class PieceWriter : public Writer {
 public:
  void share(const Buffer& bytes) {
    constexpr size_t kLeastSharedBytes = 16 * 1024;
    if (bytes.size() < kLeastSharedBytes) return void(blob(bytes.view()));
    pieces_.push_back(Buffer::copy_of(varint(bytes.size()).take()));
    pieces_.push_back(bytes);
  }
  std::vector<Buffer> take_pieces() {
    if (!view().empty()) pieces_.push_back(Buffer::copy_of(take()));
    return std::move(pieces_);
  }

 private:
  std::vector<Buffer> pieces_;
};

inline void put(PieceWriter& out, const store::SegmentLengths& lengths) {
  out.varint(lengths.size());
  for (const auto& [segment, bytes] : lengths) out.varint(segment).varint(bytes);
}

inline void get(Reader& in, const Buffer& whole, store::SegmentLengths& lengths) {
  for (size_t left = in.count(whole.size()); left > 0 && in.ok(); --left) {
    const uint64_t segment = in.varint();
    lengths[segment] = in.varint();
  }
}

template <typename T>
void put(PieceWriter& out, const T& value) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    out.varint(static_cast<uint64_t>(value));
  } else if constexpr (std::is_same_v<T, Buffer>) {
    out.share(value);
  } else if constexpr (Iterable<T>) {
    if constexpr (Resizable<T>) out.varint(value.size());
    for (const auto& item : value) put(out, item);
  } else {
    boost::mp11::mp_for_each<FieldsOf<T>>([&](auto field) { put(out, value.*field.pointer); });
  }
}

/// `in` reads the end of `whole`, whose bytes a Buffer shares.
template <typename T>
void get(Reader& in, const Buffer& whole, T& value) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    value = static_cast<T>(in.varint());
  } else if constexpr (std::is_same_v<T, Buffer>) {
    const size_t size = in.blob(whole.size()).size();
    value = whole.slice(whole.size() - in.remaining() - size, size);
  } else if constexpr (Resizable<T>) {
    for (size_t left = in.count(whole.size()); left > 0 && in.ok(); --left) {
      typename T::value_type item{};
      get(in, whole, item);
      value.insert(value.end(), std::move(item));
    }
  } else if constexpr (Iterable<T>) {
    for (auto& item : value) get(in, whole, item);
  } else {
    boost::mp11::mp_for_each<FieldsOf<T>>([&](auto field) { get(in, whole, value.*field.pointer); });
  }
}

template <typename T>
void put_extension(Writer& out, uint64_t tag, const T& value) {
  PieceWriter fields;
  put(fields, value);
  write_extension(out, tag, [&](Writer& bytes) { bytes.raw(flatten(fields.take_pieces()).view()); });
}

template <typename T>
void get_extension(Reader& in, T& value) {
  const Buffer bytes = Buffer::copy_of(in.raw(in.remaining()));
  Reader fields(bytes.view());
  get(fields, bytes, value);
  in.require(fields.ok());
}

/// A type that has extensions specialises this.
template <typename T>
struct Extensions {
  static void write(Writer& /*out*/, const T& /*value*/) {}
  static void read(Reader& in, T& /*value*/) { skip_extensions(in); }
};

/// The rest of a Listing. Whatever holds a directory has these in an extension.
struct Siting {
  MemberId member = 0;
  std::string site;
  bool is_witness = false;
};
BOOST_DESCRIBE_STRUCT(Siting, (), (member, site, is_witness))

inline void put_sites(Writer& out, uint64_t tag, const Directory& directory) {
  std::vector<Siting> sitings;
  for (const Listing& listing : directory.listings) {
    if (!listing.site.empty()) sitings.push_back({listing.member, listing.site, listing.is_witness});
  }
  put_extension(out, tag, sitings);
}

inline void get_sites(Reader& in, Directory& directory) {
  std::vector<Siting> sitings;
  get_extension(in, sitings);
  for (Listing& listing : directory.listings) {
    const auto found = std::ranges::find(sitings, listing.member, &Siting::member);
    if (found != sitings.end()) std::tie(listing.site, listing.is_witness) = std::tie(found->site, found->is_witness);
  }
}

/// What takeovers have added to a directory, in another extension.
struct EraFields {
  uint64_t era = 0;
  std::vector<Life> survivors;
  Members left_behind;
};
BOOST_DESCRIBE_STRUCT(EraFields, (), (era, survivors, left_behind))

inline void put_era(Writer& out, uint64_t tag, const Directory& directory) {
  if (directory.era > 0)
    put_extension(out, tag, EraFields{directory.era, directory.survivors, directory.left_behind()});
}

inline void get_era(Reader& in, Directory& directory) {
  EraFields fields;
  get_extension(in, fields);
  directory.era = fields.era;
  directory.survivors = std::move(fields.survivors);
  for (Listing& listing : directory.listings) listing.is_left_behind = fields.left_behind.contains(listing.member);
}

inline void put_inventory(Writer& out, uint64_t tag, const std::optional<Inventory>& inventory) {
  if (!inventory) return;
  PieceWriter fields;
  put(fields, *inventory);
  put(fields, inventory->remarks);
  write_extension(out, tag, [&](Writer& bytes) { bytes.raw(fields.view()); });
}

inline Inventory get_inventory(Reader& in) {
  const Buffer bytes = Buffer::copy_of(in.raw(in.remaining()));
  Reader fields(bytes.view());
  Inventory inventory;
  get(fields, bytes, inventory);
  // A member that is too old leaves them out, and its heartbeat must be read if it is to be named.
  if (fields.remaining() > 0) get(fields, bytes, inventory.remarks);
  in.require(fields.ok());
  return inventory;
}

template <>
struct Extensions<Directory> {
  static constexpr uint64_t kSites = 1;
  static constexpr uint64_t kEra = 2;

  static void write(Writer& out, const Directory& directory) {
    put_sites(out, kSites, directory);
    put_era(out, kEra, directory);
  }
  static void read_one(Directory& directory, uint64_t tag, Reader& value) {
    if (tag == kSites) get_sites(value, directory);
    if (tag == kEra) get_era(value, directory);
  }
  static void read(Reader& in, Directory& directory) {
    read_extensions(in, std::bind_front(read_one, std::ref(directory)));
  }
};

/// The first byte is `kind`.
template <typename T>
std::vector<Buffer> encode_pieces(uint8_t kind, const T& value) {
  PieceWriter out;
  out.fixed(kind);
  put(out, value);
  Extensions<T>::write(out, value);
  return out.take_pieces();
}

template <typename T>
Bytes encode_fields(const T& value) {
  PieceWriter out;
  put(out, value);
  Extensions<T>::write(out, value);
  return to_bytes(flatten(out.take_pieces()).view());
}

template <typename T>
std::optional<T> decode_fields(const Buffer& bytes) {
  Reader in(bytes.view());
  T value{};
  get(in, bytes, value);
  Extensions<T>::read(in, value);
  return in.ok() ? std::optional(std::move(value)) : std::nullopt;
}

}  // namespace relaymesh::group
