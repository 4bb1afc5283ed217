#include "content/containers/container_parser.h"

#include <gmock/gmock.h>

#include "content/fixture_files.h"

namespace obt {
namespace {

using FoundTensor = std::tuple<std::optional<FloatType>, std::vector<std::uint64_t>, Bytes>;

std::vector<FoundTensor> list_tensors(ByteView file) {
  // One byte at a time, as a pipe may deliver it.
  InputStream input(
      [source = create_memory_source(file)](MutableByteView bytes) { return source(bytes.first(1)); });
  ContainerParser parser(input);
  std::vector<FoundTensor> tensors;
  while (!input.is_at_end()) {
    const Region region = parser.parse_region();
    Bytes bytes(std::min(region.size_bytes, file.size()));
    input.read_bytes(bytes);
    if (region.tensor) tensors.emplace_back(region.tensor->type, region.tensor->shape, bytes);
  }
  std::ranges::sort(tensors);
  return tensors;
}

TEST(ContainerParserTest, FindsTheSameTensorsInEveryContainer) {
  const std::vector<FoundTensor> expected = list_tensors(read_fixture("step-1/model.safetensors"));
  ASSERT_EQ(expected.size(), 7);
  for (int index = 0; index <= static_cast<int>(FloatType::kMaximum); ++index) {
    const auto type = static_cast<FloatType>(index);
    EXPECT_THAT(expected,
                testing::Contains(testing::FieldsAre(type, testing::ElementsAre(27, 40),
                                                     testing::SizeIs(27 * 40 * get_element_bytes(type)))));
  }
  for (const std::string name : {"state.pt", "state-protocol-4.pt", "__0_0.distcp", "../legacy.pt"})
    EXPECT_TRUE(list_tensors(read_fixture("step-1/" + name)) == expected) << name;
}

TEST(ContainerParserTest, FindsTheTensorsOfEachFileInADirectory) {
  std::vector<FoundTensor> expected;
  for (const FoundTensor& tensor : list_tensors(read_fixture("step-1/model.safetensors")))
    expected.insert(expected.end(), 4, tensor);
  EXPECT_TRUE(list_tensors(pack_fixture("step-1")) == expected);
}

}  // namespace
}  // namespace obt
