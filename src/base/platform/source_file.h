// What the client and the node both need to know about a file that is uploaded.
#pragma once

#include "base/core/bytes.h"

namespace obt {

std::uint32_t read_file_system_type(int descriptor);  // A value of <linux/magic.h>, or 0.
bool is_on_local_file_system(int descriptor);
bool is_local_regular_file(int descriptor);

std::uint64_t compute_crc64(ByteView bytes, std::uint64_t previous_crc);

}  // namespace obt
