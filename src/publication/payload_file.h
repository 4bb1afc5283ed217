// Reads the file of a complete payload without publishing it.
#pragma once

#include "content/bulk_file.h"
#include "content/payload/block_format.h"
#include "manifest/manifest.h"
#include "store/custody_store.h"

namespace obt {

// A delta needs read_base. Blocks. Throws, possibly after calling `sink`, unless the result is the content's
// file.
void read_payload_as_file(const std::shared_ptr<PayloadReader>& reader, const Content& content,
                          const RangeReader& read_base, const ByteSink& sink);

}  // namespace obt
