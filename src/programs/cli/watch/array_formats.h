// Where an HDF5 file (Keras), a NumPy array or a MessagePack file (Flax) must end.
#pragma once

#include "programs/cli/watch/file_completeness.h"

namespace obt {

Completeness check_array_file(const Path& path);  // kUnknown for any other format.

}  // namespace obt
