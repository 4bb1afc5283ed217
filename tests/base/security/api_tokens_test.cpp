#include "base/security/api_tokens.h"

#include <gmock/gmock.h>

#include "base/core/error.h"
#include "base/simulation/simulated_file_system.h"

namespace obt {
namespace {

std::vector<std::string> list_names(const TokenStore& store) {
  std::vector<std::string> names;
  for (const ApiToken& token : store.list_tokens()) names.push_back(token.name);
  return names;
}

TEST(TokenStoreTest, OldDiskRevokesItsTokensAndThoseThatTheyCreated) {
  SimulatedFileSystem disk;
  const std::string secret = TokenStore(disk, "/tokens").create_token({"restored", TokenRole::kAdmin});
  TokenStore store(disk, "/tokens");
  store.create_token({"by-restored"}, "restored");
  store.create_token({"fresh", TokenRole::kAdmin});
  store.create_token({"by-fresh"}, "fresh");

  store.revoke_restored_tokens("first");
  EXPECT_FALSE(store.find_token(secret));
  EXPECT_THROW(store.create_token({"late"}, "restored"), Error);

  TokenStore restarted_store(disk, "/tokens");
  restarted_store.revoke_restored_tokens("first");
  EXPECT_THAT(list_names(restarted_store), testing::ElementsAre("by-fresh", "fresh"));
  restarted_store.revoke_restored_tokens("second");
  EXPECT_THAT(list_names(restarted_store), testing::IsEmpty());
}

TEST(TokenStoreTest, CopiedFileLosesItsTokensOnlyInTheDirectoryThatWroteIt) {
  SimulatedFileSystem disk;
  const auto list_names_after_start = [&](std::uint64_t directory_fingerprint, bool is_file_copied) {
    TokenStore store(disk, "/tokens");
    store.bind_to_directory(directory_fingerprint, is_file_copied, false);
    return list_names(store);
  };
  TokenStore(disk, "/tokens").create_token({"job"});
  EXPECT_THAT(list_names_after_start(1, true), testing::ElementsAre("job"));
  EXPECT_THAT(list_names_after_start(1, false), testing::ElementsAre("job"));
  EXPECT_THAT(list_names_after_start(2, true), testing::ElementsAre("job"));
  EXPECT_THAT(list_names_after_start(2, true), testing::IsEmpty());
  EXPECT_THAT(list_names_after_start(2, false), testing::IsEmpty());
}

TEST(TokenStoreTest, FileWithoutFingerprintLosesItsTokensOnlyAsACopyInTheOriginalDirectory) {
  const auto list_names_after_upgrade = [](bool is_file_copied, bool is_original_directory) {
    SimulatedFileSystem disk;
    TokenStore(disk, "/tokens").create_token({"job"});
    TokenStore(disk, "/tokens").bind_to_directory(1, is_file_copied, is_original_directory);
    TokenStore store(disk, "/tokens");
    return list_names(store);
  };
  EXPECT_THAT(list_names_after_upgrade(false, true), testing::ElementsAre("job"));
  EXPECT_THAT(list_names_after_upgrade(true, false), testing::ElementsAre("job"));
  EXPECT_THAT(list_names_after_upgrade(true, true), testing::IsEmpty());
}

}  // namespace
}  // namespace obt
