#include "format/content/containers/safetensors_header.h"

#include <nlohmann/json.hpp>

#include "format/content/floats/bit_stream.h"

namespace obt {
namespace {

constexpr std::size_t kSizeFieldBytes = 8;

std::optional<FloatType> parse_dtype(std::string_view dtype) {
  if (dtype == "BF16") return FloatType::kBf16;
  if (dtype == "F16") return FloatType::kFp16;
  if (dtype == "F32") return FloatType::kFp32;
  if (dtype.starts_with("F8_E4M3")) return FloatType::kFp8E4M3;
  if (dtype.starts_with("F8_E5M2")) return FloatType::kFp8E5M2;
  return std::nullopt;
}

// Bounds the memory of the parsed document: a tensor takes over 50 bytes and has 3 objects and arrays.
bool has_plausible_structure(std::string_view text) {
  const auto count = std::ranges::count(text, '[') + std::ranges::count(text, '{');
  return static_cast<std::size_t>(count) <= kMaximumContainerHeaderBytes / 16;
}

}  // namespace

std::map<std::uint64_t, Tensor> peek_safetensors_header(InputStream& input, std::uint64_t file_bytes) {
  const ByteView start = input.peek_bytes(kSizeFieldBytes + 1);
  if (start.size() <= kSizeFieldBytes || start.back() != '{') return {};
  const auto header_bytes = load_element<std::uint64_t>(start, 0);
  if (header_bytes > kMaximumContainerHeaderBytes || kSizeFieldBytes + header_bytes > file_bytes) return {};
  const std::uint64_t data_offset = kSizeFieldBytes + header_bytes;
  const std::string_view text = as_text(input.peek_bytes(data_offset).subspan(kSizeFieldBytes));
  if (!has_plausible_structure(text)) return {};
  try {
    std::map<std::uint64_t, Tensor> tensors;
    const auto header = nlohmann::json::parse(text);
    for (const auto& [name, fields] : header.items()) {
      if (name == "__metadata__") continue;
      const auto [begin, end] = fields.at("data_offsets").get<std::array<std::uint64_t, 2>>();
      if (begin >= end) continue;
      tensors[data_offset + begin] = {name, parse_dtype(fields.at("dtype").get<std::string>()),
                                      fields.at("shape").get<std::vector<std::uint64_t>>(), end - begin};
    }
    return tensors;
  } catch (const nlohmann::json::exception&) {
    return {};
  }
}

}  // namespace obt
