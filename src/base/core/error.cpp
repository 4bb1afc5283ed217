#include "base/core/error.h"

#include <cstdlib>

namespace obt {

void abort_on_invariant(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", file, line, condition);
  std::abort();
}

}  // namespace obt
