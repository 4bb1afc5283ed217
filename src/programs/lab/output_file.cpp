#include "programs/lab/output_file.h"

#include <cstring>
#include <fstream>

#include "base/core/error.h"

namespace obt {

void write_output_file(const Path& path, std::string_view text) {
  std::filesystem::create_directories(std::filesystem::absolute(path).parent_path());
  const Path temporary_path = path.string() + ".tmp";
  if (!(std::ofstream(temporary_path) << text << std::flush)) {
    throw Error(ErrorCode::kIo, "cannot write {}: {}", path.string(), std::strerror(errno));
  }
  std::filesystem::rename(temporary_path, path);
}

}  // namespace obt
