// Reads the plaintext of a payload that the destination has stored as it arrived.
#pragma once

#include "custody/store/custody_store.h"
#include "format/manifest/payload_cipher.h"

namespace obt {

// Returns `reader` itself if it or `cipher` is null.
std::shared_ptr<PayloadReader> create_decrypting_reader(std::shared_ptr<PayloadReader> reader,
                                                        std::shared_ptr<const PayloadCipher> cipher);

}  // namespace obt
