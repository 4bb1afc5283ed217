// The time that a transfer's destination needs after the last byte, beyond verifying and writing the file.
#pragma once

#include "base/config/cluster_config.h"
#include "format/manifest/manifest.h"

namespace obt {

Duration estimate_processing_time(const ArchiveConfig& archive, const Manifest& manifest);

}  // namespace obt
