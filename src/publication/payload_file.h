// Reads the file of a complete payload without publishing it.
#pragma once

#include "manifest/manifest.h"
#include "publication/base_pins.h"
#include "store/custody_store.h"

namespace obt {

// A delta needs `pins`. Blocks. Throws, possibly after calling `sink`, unless the result is the content's
// file.
void read_payload_as_file(const std::shared_ptr<PayloadReader>& reader, const Content& content,
                          const std::optional<BasePins>& pins, const ByteSink& sink);

}  // namespace obt
