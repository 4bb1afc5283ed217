#include "format/content/containers/hidden_tensors.h"

#include <fmt/format.h>

#include <algorithm>

namespace obt {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kZstdFrameMagic = "\x28\xb5\x2f\xfd";

bool contains_any(std::string_view text, std::initializer_list<std::string_view> parts) {
  return std::ranges::any_of(parts, [&](std::string_view part) { return text.find(part) != text.npos; });
}

}  // namespace

void HiddenTensorDetector::inspect_file(std::string_view name, ByteView start) {
  has_zarr_metadata_ |= contains_any(name, {".zarray", "zarr.json", "ocdbt", "_CHECKPOINT_METADATA"});
  if (!notice_.empty() || start.size() < kInspectedBytes) return;
  if (const std::string_view remedy = find_remedy(name, as_text(start)); !remedy.empty()) {
    notice_ = fmt::format("{} is already compressed, which hides its tensors and prevents deltas; {}",
                          escape_text(name), remedy);
  }
}

std::string_view HiddenTensorDetector::find_remedy(std::string_view name, std::string_view start) const {
  constexpr std::size_t kZipMethodOffset = 8;
  if (start.starts_with("PK\3\4") && start[kZipMethodOffset] != 0) {
    if (contains_any(start, {".npy"})) return "save it with numpy.savez instead of savez_compressed";
    if (contains_any(start, {"data.pkl", ".safetensors"})) return "push it without ZIP compression";
  }
  if (start.starts_with("\x89HDF") && contains_any(start, {"deflate\0"sv, "lzf\0"sv, "szip\0"sv, "blosc"}))
    return "create its datasets without compression";
  if (has_zarr_metadata_ && start.starts_with(kZstdFrameMagic)) return "in Orbax, set use_compression=False";
  const bool is_stream = start.starts_with(kZstdFrameMagic) || start.starts_with("\x1f\x8b") ||
                         start.starts_with("\3757zXZ") || start.starts_with("BZh");
  if (is_stream && contains_any(name, {".safetensors", ".pt.", ".pth", ".ckpt", ".npy", ".npz", ".h5",
                                       ".gguf", "model.bin"}))
    return "push the uncompressed file";
  return {};
}

}  // namespace obt
