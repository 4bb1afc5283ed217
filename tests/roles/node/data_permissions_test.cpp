#include "roles/node/data_permissions.h"

#include <gtest/gtest.h>

#include "base/core/temporary_directory.h"

namespace obt {
namespace {

namespace fs = std::filesystem;

TEST(DataPermissionsTest, LinkedStoreInsideTheDataDirectoryStaysReadable) {
  const TemporaryDirectory directory;
  const Path volume = directory.get_path() / "volume";
  for (const char* name : {"archive", "payload"}) {
    fs::create_directories(volume / name);
    fs::permissions(volume / name, fs::perms::all);
  }
  NodeConfig node{.role = Role::kArchive};
  node.data_directory = directory.get_path() / "data";
  ClusterConfig cluster;
  cluster.archive.store = directory.get_path() / "store";
  fs::create_symlink(volume, node.data_directory);
  fs::create_symlink(volume / "archive", cluster.archive.store);

  restrict_data_directory(cluster, node);
  EXPECT_EQ(fs::status(volume / "archive").permissions(), fs::perms::all);
  EXPECT_EQ(fs::status(volume / "payload").permissions(), fs::perms::owner_all);
}

}  // namespace
}  // namespace obt
