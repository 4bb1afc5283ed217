// The files and directories that simulated users submit.
#pragma once

#include "base/simulation/simulated_file_system.h"
#include "programs/lab/content_generator.h"
#include "programs/lab/simulator/simulation_case.h"

namespace obt {

struct RowContent {
  bool is_directory = false;  // The bytes are then a tar archive.
  std::uint64_t size_bytes = 0;
  ByteSource source;
};

RowContent open_row_content(const SimulationCase& simulation_case, std::size_t row_index);
Sha256Digest hash_source(const ByteSource& source);
// The SHA-256 of a file, or of a directory's tar archive. nullopt if `path` is missing.
std::optional<Sha256Digest> hash_path(SimulatedFileSystem& disk, const Path& path);

}  // namespace obt
