#include "security/api_tokens.h"

#include <gmock/gmock.h>

#include "core/error.h"
#include "simulation/simulated_file_system.h"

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

}  // namespace
}  // namespace obt
