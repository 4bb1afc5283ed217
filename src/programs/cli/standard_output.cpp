#include "programs/cli/standard_output.h"

#include <cstdio>
#include <cstring>

namespace obt {

void write_standard_output(ByteView bytes) {
  if (std::fwrite(bytes.data(), 1, bytes.size(), stdout) == bytes.size() && std::fflush(stdout) == 0) return;
  throw Error(ErrorCode::kIo, "cannot write to standard output: {}", std::strerror(errno));
}

void print_json(const Json& document) { write_standard_output(as_bytes(format_json(document) + '\n')); }

void print_result(bool use_json, const Json& document, std::string_view text) {
  if (use_json) return print_json(document);
  write_standard_output(as_bytes(text));
}

}  // namespace obt
