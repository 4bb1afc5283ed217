#include "format/content/containers/container_parser.h"

#include <gmock/gmock.h>

#include "base/core/file_operations.h"
#include "base/simulation/simulated_file_system.h"
#include "format/content/containers/pickle_scanner.h"
#include "format/content/fixture_files.h"
#include "format/content/tar_packer.h"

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

// Otherwise the time for a tar archive is quadratic in the number of such members.
TEST(ContainerParserTest, ReadsNoHeaderBeyondTheEndOfItsTarMember) {
  using namespace std::string_literals;
  const std::string long_text = "B\0\0\x40\0"s;  // The pickle opcode BINBYTES, with a size of 4 MiB.
  const std::string zip_header = "PK\3\4"s + std::string(22, '\0') + "\x0a\0\0\0"s + "a/data.pkl";
  for (const std::string& content :
       {"\0\0\x40\0\0\0\0\0{"s, std::string(kLegacyTorchMagic) + long_text, zip_header + long_text}) {
    SimulatedFileSystem disk;
    disk.create_directory("/source");
    replace_file_durably(disk, "/source/a", as_bytes(content));
    replace_file_durably(disk, "/source/b", Bytes(8 * kMebibyte));
    const TarPacker packer(disk, "/source");
    std::size_t read_bytes = 0;
    InputStream input([&, source = packer.create_source()](MutableByteView bytes) {
      const std::size_t size = source(bytes);
      read_bytes += size;
      return size;
    });
    ContainerParser parser(input);
    Bytes header(parser.parse_region().size_bytes);
    input.read_bytes(header);
    parser.parse_region();
    EXPECT_LT(read_bytes, 4 * kMebibyte);
  }
}

}  // namespace
}  // namespace obt
