#include "group/election/pledges.h"

#include <utility>

#include "crypto/hash.h"
#include "group/codec.h"

namespace relaymesh::group {

BOOST_DESCRIBE_STRUCT(Pledge, (), (promise, record, stamp, copy))
BOOST_DESCRIBE_STRUCT(Pledges, (), (self, directory, shards))

template <>
struct Extensions<Pledges> {
  static constexpr uint64_t kCopiesEra = 3;
  static constexpr uint64_t kSurvivedEra = 4;
  static constexpr uint64_t kInventory = 5;
  // 6 is taken: disks of 0.4.1 may have it.
  static constexpr uint64_t kStoreFormat = 7;

  static void write(Writer& out, const Pledges& pledges) {
    Extensions<Directory>::write(out, pledges.directory);
    if (pledges.copies_era > 0) put_extension(out, kCopiesEra, pledges.copies_era);
    if (pledges.survived_era > 0) put_extension(out, kSurvivedEra, pledges.survived_era);
    put_inventory(out, kInventory, pledges.inventory);
    if (pledges.store_format > 0) put_extension(out, kStoreFormat, pledges.store_format);
  }
  static void read(Reader& in, Pledges& pledges) {
    read_extensions(in, [&](uint64_t tag, Reader& value) {
      Extensions<Directory>::read_one(pledges.directory, tag, value);
      if (tag == kCopiesEra) get_extension(value, pledges.copies_era);
      if (tag == kSurvivedEra) get_extension(value, pledges.survived_era);
      if (tag == kInventory) pledges.inventory = get_inventory(value);
      if (tag == kStoreFormat) get_extension(value, pledges.store_format);
    });
  }
};

namespace {

constexpr std::string_view kMagic = "relaymesh group 1\n";
/// So that a release which would ignore the sites, or a takeover, does not start.
constexpr std::string_view kMagicWithSites = "relaymesh group 2\n";

}  // namespace

store::Fence pledges_fence() {
  return {{kPledgesName},
          kMagic.find("group"),
          "group",
          "GROUP",
          "Move its folder aside, and the member will catch up from the others",
          true};
}

Result<Pledges> read_pledges(store::Disk& disk) {
  RM_ASSIGN(const store::FilePtr file, disk.open_to_read(kPledgesName));
  RM_ASSIGN(const uint64_t size, file->size());
  RM_ASSIGN(const Buffer bytes, disk.read_once(kPledgesName, 0, size));
  Reader in(bytes.view());
  const std::string_view magic = as_text(in.raw(kMagic.size()));
  const bool has_magic = magic == kMagic || magic == kMagicWithSites;
  const crypto::Digest digest = in.array<32>();
  const Buffer fields = bytes.slice(size - in.remaining());
  auto pledges = has_magic && digest == crypto::sha256(fields.view()) ? decode_fields<Pledges>(fields) : std::nullopt;
  if (pledges) return std::move(*pledges);
  return fail(
      "{} is damaged, or of a later release. Move its folder aside, and the member will catch up from the others",
      disk.path_of(kPledgesName));
}

store::DiskStatus write_pledges(store::Disk& disk, const Pledges& pledges) {
  const std::string draft = kPledgesName + ".new";
  const Bytes fields = encode_fields(pledges);
  const crypto::Digest digest = crypto::sha256(fields);
  RM_ASSIGN(const store::FilePtr file, disk.create(draft));
  const std::string_view magic = pledges.directory.has_sites() || pledges.directory.era > 0 ? kMagicWithSites : kMagic;
  RM_TRY(file->write(0, std::array{as_bytes(magic), ByteView(digest), ByteView(fields)}));
  RM_TRY(file->sync());
  RM_TRY(disk.rename(draft, kPledgesName));
  return disk.sync_names();
}

void PledgeBook::save(Task done) {
  waiting_.push_back(std::move(done));
  if (queue_.is_idle()) write();
}

void PledgeBook::write() {
  began_ = runtime_.now();
  queue_.add([disk = disk_, saved = pledges] { return write_pledges(*disk, saved); },
             [this, served = std::exchange(waiting_, {})] {
               took_ = runtime_.now() - began_;
               if (!waiting_.empty()) write();
               for (const Task& done : served) done();
             });
}

}  // namespace relaymesh::group
