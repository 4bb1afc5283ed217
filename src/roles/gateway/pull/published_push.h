// Describes a visible push as the content of a pull, whose payload is the file below objects/.
#pragma once

#include "archive/files/published_files.h"

namespace obt {

std::optional<Content> find_published_push(const PublishedFiles& files, const RestorePath& path);  // Blocks.

}  // namespace obt
