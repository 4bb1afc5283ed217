// A valid manifest for seed inputs.
#pragma once

#include "format/manifest/manifest.h"

namespace obt {

inline Manifest create_sample_manifest() {
  return {.id = {1000, 2},
          .orbital_node = 1,
          .stream = "checkpoints",
          .name = "model.pt",
          .content = Content{.size_bytes = 100'000, .payload_bytes = 100'000},
          .deadline = WallTime(1s),
          .order = {.predecessor = TransferId{900, 1}}};
}

}  // namespace obt
