// Reads the file of a complete payload without publishing it.
#pragma once

#include "custody/store/custody_store.h"
#include "format/content/bulk_file.h"
#include "format/content/payload/block_format.h"
#include "format/manifest/manifest.h"

namespace obt {

// A delta needs read_base. Blocks. Throws, possibly after calling `sink`, unless the result is the content's
// file.
void read_payload_as_file(const std::shared_ptr<PayloadReader>& reader, const Content& content,
                          const RangeReader& read_base, const ByteSink& sink);

}  // namespace obt
