// Chooses the base of a restore among the checkpoints that an orbital node holds.
#pragma once

#include "format/manifest/base_file.h"
#include "format/manifest/restore_path.h"

namespace obt {

// A series is the pushes of any node under one stream name. Returns those of `bases` whose origins are in the
// series of `target`: first the ones of its node, and among those the nearest in sequence.
std::vector<HeldBase> rank_series_bases(std::vector<HeldBase> bases, const RestorePath& target);

// A checkpoint that is or was the visible push `origin`. It has that push's sequence number and name.
HeldBase describe_series_base(const std::string& origin, std::uint64_t size_bytes, const Sha256Digest& sha256,
                              bool is_directory);

}  // namespace obt
