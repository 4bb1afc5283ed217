// Reads tests/format/content/fixtures, relative to the repository's root.
#pragma once

#include <fstream>

#include "base/core/file_operations.h"
#include "base/simulation/simulated_file_system.h"
#include "format/content/tar_packer.h"

namespace obt {

inline const Path kFixtureDirectory = "tests/format/content/fixtures";

inline Bytes read_fixture(const Path& name) {
  Bytes bytes(std::filesystem::file_size(kFixtureDirectory / name));
  std::ifstream(kFixtureDirectory / name).read(reinterpret_cast<char*>(bytes.data()), bytes.size());
  return bytes;
}

inline Bytes pack_files(const std::map<std::string, Bytes>& files) {
  SimulatedFileSystem disk(1);
  for (const auto& [name, bytes] : files) replace_file_durably(disk, "/" + name, bytes);
  const TarPacker packer(disk, "/");
  Bytes archive(packer.compute_size_bytes() + 1);
  archive.resize(packer.create_source()(archive));
  return archive;
}

inline Bytes pack_fixture(const Path& directory) {
  std::map<std::string, Bytes> files;
  for (const auto& entry : std::filesystem::directory_iterator(kFixtureDirectory / directory))
    files[entry.path().filename()] = read_fixture(directory / entry.path().filename());
  return pack_files(files);
}

}  // namespace obt
