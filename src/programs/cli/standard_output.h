// Writes a command's result to standard output. Each function flushes, and throws kIo.
#pragma once

#include "api/json.h"

namespace obt {

void write_standard_output(ByteView bytes);
void print_json(const Json& document);  // On one line.
void print_result(bool use_json, const Json& document, std::string_view text);

}  // namespace obt
