// The time that a transfer's destination needs after the last byte, beyond verifying and writing the file.
#pragma once

#include "config/cluster_config.h"
#include "manifest/manifest.h"

namespace obt {

Duration estimate_processing_time(const ArchiveConfig& archive, const Manifest& manifest);

}  // namespace obt
