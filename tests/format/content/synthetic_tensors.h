// Small tensors and safetensors files for tests.
#pragma once

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/core/split_mix.h"
#include "format/content/floats/bit_stream.h"

namespace obt {

inline Bytes draw_bytes(std::size_t size, std::uint64_t seed) {
  Bytes bytes(size);
  for (std::size_t index = 0; index < size; ++index) bytes[index] = compute_split_mix(seed, index);
  return bytes;
}

// Adds roughly normal noise to fp32 elements.
inline Bytes add_noise(Bytes master, float deviation, std::uint64_t seed) {
  SplitMix64 random(seed);
  for (std::size_t index = 0; index < master.size() / 4; ++index) {
    const float noise = 2 * (random.draw_fraction() + random.draw_fraction() + random.draw_fraction()) - 3;
    store_element<float>(master, index, std::fma(deviation, noise, load_element<float>(master, index)));
  }
  return master;
}

inline Bytes draw_master(std::size_t element_count, std::uint64_t seed) {
  return add_noise(Bytes(4 * element_count), 0.02F, seed);
}

struct NamedTensor {
  std::string name;
  std::string dtype;
  std::vector<std::size_t> shape;
  Bytes elements;
};

inline Bytes create_safetensors_file(const std::vector<NamedTensor>& tensors) {
  nlohmann::json header;
  Bytes data;
  for (const auto& [name, dtype, shape, elements] : tensors) {
    header[name] = {
        {"dtype", dtype}, {"shape", shape}, {"data_offsets", {data.size(), data.size() + elements.size()}}};
    data.insert(data.end(), elements.begin(), elements.end());
  }
  const std::string text = header.dump();
  Bytes file(sizeof(std::uint64_t) + text.size() + data.size());
  store_element<std::uint64_t>(file, 0, text.size());
  std::ranges::copy(data, std::ranges::copy(text, file.begin() + sizeof(std::uint64_t)).out);
  return file;
}

}  // namespace obt
