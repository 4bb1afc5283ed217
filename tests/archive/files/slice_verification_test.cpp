#include "archive/files/slice_verification.h"

#include <gtest/gtest.h>

#include <fstream>
#include <mutex>

#include "archive/object_store/directory/directory_store.h"
#include "base/core/temporary_directory.h"
#include "base/platform/posix_file_system.h"
#include "base/simulation/seeded_random.h"
#include "format/manifest/file_slices.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

class SliceVerificationTest : public testing::Test {
 protected:
  // The file is sparse, and has two slices.
  SliceVerificationTest() {
    std::ofstream(path_).flush();
    std::filesystem::resize_file(path_, content_.size_bytes);
    Sha256Hasher hasher;
    hasher.append_bytes(Bytes(kMinimumSliceBytes));
    content_.slice_states = {hasher.get_state()};
    hasher.append_bytes(Bytes(content_.size_bytes - kMinimumSliceBytes));
    content_.sha256 = hasher.get_digest();
  }

  bool verify_file(const SliceBlockSink& sink = {}) {
    const auto store = create_directory_store({directory_.get_path(), "gateway"}, file_system_, random_);
    return verify_slices(
        *store, {"file"}, content_, [] {}, sink);
  }

  void write_byte(std::uint64_t offset, char value) {
    std::ofstream(path_, std::ios::in).seekp(static_cast<std::streamoff>(offset)) << value;
  }

  TemporaryDirectory directory_;
  const Path path_ = directory_.get_path() / "file";
  PosixFileSystem file_system_;
  SeededRandom random_{1};
  Content content_{.size_bytes = kMinimumSliceBytes + 100};
};

TEST_F(SliceVerificationTest, AcceptsOnlyTheOriginalBytes) {
  for (const std::uint64_t offset : {kMinimumSliceBytes - 1, content_.size_bytes - 1}) {
    write_byte(offset, 1);
    EXPECT_FALSE(verify_file()) << offset;
    write_byte(offset, 0);
  }
  EXPECT_TRUE(verify_file());
}

TEST_F(SliceVerificationTest, RejectsAnotherSize) {
  for (const std::uint64_t size_bytes : {content_.size_bytes + 1, content_.size_bytes - 1}) {
    std::filesystem::resize_file(path_, size_bytes);
    EXPECT_FALSE(verify_file()) << size_bytes;
  }
}

TEST_F(SliceVerificationTest, PassesEachBlockToTheSink) {
  constexpr std::uint64_t kBlockBytes = kMinimumSliceBytes / 2;
  std::mutex mutex;
  std::map<std::uint64_t, std::uint64_t> sizes;
  EXPECT_TRUE(verify_file({kBlockBytes, [&](std::uint64_t offset, ByteView bytes) {
                             const std::scoped_lock lock(mutex);
                             sizes[offset] += bytes.size();
                           }}));
  EXPECT_EQ(sizes, (decltype(sizes){{0, kBlockBytes}, {kBlockBytes, kBlockBytes}, {2 * kBlockBytes, 100}}));
}

TEST_F(SliceVerificationTest, ThrowsTheErrorOfTheSink) {
  const auto reject_block = [](std::uint64_t, ByteView) {
    throw Error(ErrorCode::kStorageExhausted, "full");
  };
  EXPECT_THROW(verify_file({.consume_block = reject_block}), Error);
}

TEST(SliceStatesTest, ListsTheStatesBetweenAtMostEightSlices) {
  const auto create_state = [](std::uint64_t offset) { return compute_sha256(encode_value(offset)); };
  for (const std::uint64_t file_bytes :
       {kMinimumSliceBytes, 8 * kMinimumSliceBytes, 8 * kMinimumSliceBytes + 1, 37 * kGibibyte}) {
    SliceStates states;
    for (std::uint64_t offset = 0; offset <= file_bytes; offset += kMinimumSliceBytes / 2)
      states.add_state(offset, create_state(offset));
    std::vector<HashState> expected_states;
    const std::uint64_t slice_bytes = compute_slice_bytes(file_bytes);
    for (std::uint64_t offset = slice_bytes; offset < file_bytes; offset += slice_bytes)
      expected_states.push_back(create_state(offset));
    EXPECT_LT(expected_states.size(), 8);
    EXPECT_EQ(states.list_states(file_bytes), expected_states);
  }
}

}  // namespace
}  // namespace obt
