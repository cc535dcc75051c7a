#pragma once

#include "bank/folders/parcel.h"

namespace relaymesh::bank {

/// Notes of the files that went to `failed` in doubt, with the numbers and ids that they had in `sending`.
class KeptPlaces {
 public:
  KeptPlaces(const std::filesystem::path& root, const std::string& peer);

  /// In order, each with its path in `failed` and the hash that it had.
  [[nodiscard]] Result<std::vector<Parcel>> load() const;
  [[nodiscard]] Status keep(const Parcel& file, const std::string& name_in_failed) const;
  [[nodiscard]] Status give_up(const NumberedFile& file) const;

 private:
  [[nodiscard]] std::filesystem::path note_of(const NumberedFile& file) const;

  std::filesystem::path notes_;
  std::filesystem::path failed_;
};

}  // namespace relaymesh::bank
