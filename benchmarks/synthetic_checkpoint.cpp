// Writes a synthetic safetensors file of any size to standard output, at about 1 GB/s.
//
// Usage: synthetic_checkpoint KIND LAYER_COUNT STEP SEED
// A layer is a 2048 x 2048 matrix of normally distributed weights, which differ by a fifth of their deviation
// between steps. KIND is `weights` (bf16), `optimizer` (an fp32 master and Adam's moments), `full` (both), or
// `frozen` (weights of which only each hundredth layer changes).
#include <bit>
#include <cstdint>
#include <cstdio>
#include <random>
#include <span>
#include <string>
#include <vector>

namespace {

constexpr std::size_t kWidth = 2048;
constexpr std::size_t kElementCount = kWidth * kWidth;

struct Tensor {
  std::string role;
  std::uint32_t layer = 0;
};

// Each row is the sum of two random windows of one table, which is much faster than drawing every value.
void add_noise(std::span<float> values, float deviation, std::seed_seq seed) {
  static const std::vector<float> samples = [] {
    std::mt19937 random;
    std::normal_distribution<float> distribution(0, 0.7071F);
    std::vector<float> table(1 << 20);
    for (float& sample : table) sample = distribution(random);
    return table;
  }();
  std::mt19937 random(seed);
  for (std::size_t offset = 0; offset < values.size(); offset += kWidth) {
    const float* first = &samples[random() % (samples.size() - kWidth)];
    const float* second = &samples[random() % (samples.size() - kWidth)];
    for (std::size_t column = 0; column < kWidth; ++column)
      values[offset + column] += deviation * (first[column] + second[column]);
  }
}

std::vector<Tensor> list_tensors(const std::string& kind, std::uint32_t layer_count) {
  std::vector<Tensor> tensors;
  for (std::uint32_t layer = 0; layer < layer_count && kind != "optimizer"; ++layer)
    tensors.push_back({"weight", layer});
  for (std::uint32_t layer = 0; layer < layer_count && (kind == "optimizer" || kind == "full"); ++layer) {
    for (const char* role : {"master", "exp_avg", "exp_avg_sq"}) tensors.push_back({role, layer});
  }
  return tensors;
}

template <typename Element>
void write_elements(const Element* elements, std::size_t count) {
  if (std::fwrite(elements, sizeof(Element), count, stdout) != count) std::quick_exit(EXIT_FAILURE);
}

void write_header(const std::vector<Tensor>& tensors) {
  std::string header = R"({"__metadata__":{})";
  std::size_t offset = 0;
  for (const auto& [role, layer] : tensors) {
    header += ",\"layers." + std::to_string(layer) + "." + role + R"(":{"dtype":")" +
              (role == "weight" ? "BF16" : "F32");
    header += R"(","shape":[2048,2048],"data_offsets":[)" + std::to_string(offset) + ",";
    offset += kElementCount * (role == "weight" ? 2 : 4);
    header += std::to_string(offset) + "]}";
  }
  header += "}";
  header.append(-header.size() % sizeof(std::uint64_t), ' ');
  const std::uint64_t header_bytes = header.size();
  write_elements(&header_bytes, 1);
  write_elements(header.data(), header.size());
}

void write_tensor(const Tensor& tensor, std::uint32_t step, std::uint32_t seed) {
  static std::vector<float> values;
  static std::vector<std::uint16_t> weights(kElementCount);
  values.assign(kElementCount, 0);
  if (tensor.role == "exp_avg") {
    add_noise(values, 1e-4F, {seed, tensor.layer, step, 1U});
  } else if (tensor.role == "exp_avg_sq") {
    add_noise(values, 0.15F, {seed, tensor.layer, step, 2U});
    for (float& value : values) value = 1e-7F * (1 + value) * (1 + value);
  } else {
    add_noise(values, 0.02F, {seed, tensor.layer});
    add_noise(values, 0.004F, {seed, tensor.layer, step});
  }
  if (tensor.role != "weight") return write_elements(values.data(), values.size());
  for (std::size_t index = 0; index < kElementCount; ++index) {
    const auto bits = std::bit_cast<std::uint32_t>(values[index]);
    weights[index] = (bits + 0x7fff + (bits >> 16 & 1)) >> 16;  // Rounds to nearest even.
  }
  write_elements(weights.data(), weights.size());
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 5) {
    std::fputs("usage: synthetic_checkpoint weights|optimizer|full|frozen LAYER_COUNT STEP SEED\n", stderr);
    return EXIT_FAILURE;
  }
  const std::string kind = arguments[1];
  const std::vector<Tensor> tensors = list_tensors(kind, std::stoul(arguments[2]));
  write_header(tensors);
  for (const Tensor& tensor : tensors) {
    const bool is_frozen = kind == "frozen" && tensor.layer % 100 != 0;
    write_tensor(tensor, is_frozen ? 0 : std::stoul(arguments[3]), std::stoul(arguments[4]));
  }
}
