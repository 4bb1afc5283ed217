// A damaged catalog gives an error that causes a rebuild, and never another answer.
#include <SQLiteCpp/SQLiteCpp.h>
#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "archive/status/catalog_database.h"
#include "base/core/temporary_directory.h"

namespace obt {
namespace {

class CatalogDamageTest : public testing::Test {
 protected:
  CatalogDamageTest() {
    CatalogChange change{.deleted_ids = {{2, 0}}, .positions = {{"source", 7}}};
    for (std::uint64_t number = 1; number <= 5; ++number) {
      change.rows.push_back({{.id = {number, 0},
                              .stream = "checkpoints",
                              .state = TransferState::kVisible,
                              .sequence = number,
                              .node_name = "sat"}});
    }
    CatalogDatabase(path).apply_change(change);
    expected_answers = read_answers();
  }

  std::string read_file() const { return (std::ostringstream() << std::ifstream(path).rdbuf()).str(); }

  void write_file(const std::string& content) const {
    for (const char* suffix : {"-wal", "-shm"}) std::filesystem::remove(path.string() + suffix);
    std::ofstream(path) << content;
  }

  // Release 0.3.0 wrote the same tables, in pages without checksums.
  void remove_checksums() const {
    const Path source = directory.get_path() / "source";
    std::filesystem::rename(path, source);
    SQLite::Database database(path.string(), SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE);
    database.exec(fmt::format("PRAGMA journal_mode = WAL; PRAGMA user_version = 1; ATTACH '{}' AS source",
                              source.string()));
    database.exec(database.execAndGet("SELECT group_concat(sql, ';') FROM source.sqlite_master").getString());
    for (const char* table : {"categories", "transfers", "deletions", "positions"})
      database.exec(fmt::format("INSERT INTO main.{0} SELECT * FROM source.{0}", table));
  }

  // Returns nullopt if the damage is detected.
  std::optional<std::string> read_answers() const {
    try {
      CatalogDatabase database(path);
      std::string answers = std::to_string(database.read_position("source"));
      for (const auto& statuses :
           {database.list_files({"sat", Direction::kPush, "checkpoints"}, UINT64_MAX, 10),
            database.list_statuses({.is_deleted = true}),
            database.list_statuses({.stream = "checkpoints", .is_deleted = false})}) {
        answers += ";";
        for (const TransferStatus& status : statuses) answers += std::to_string(status.sequence);
      }
      return answers;
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::kMalformedData) << error.what();
      return std::nullopt;
    }
  }

  void check_bit_flips() const {
    const std::string content = read_file();
    for (std::size_t offset = 0; offset < content.size(); offset += offset < 100 ? 1 : 3) {
      if (offset >= 100 && content[offset] == 0) continue;
      std::string damaged_content = content;
      damaged_content[offset] ^= 1;
      write_file(damaged_content);
      ASSERT_THAT(read_answers(), testing::AnyOf(std::nullopt, expected_answers)) << offset;
    }
  }

  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "catalog.sqlite";
  std::optional<std::string> expected_answers;
};

TEST_F(CatalogDamageTest, NoFlippedBitChangesAnAnswer) {
  ASSERT_EQ(expected_answers, "7;5431;2;5431");
  check_bit_flips();
}

TEST_F(CatalogDamageTest, FileOfAnEarlierReleaseKeepsItsRowsAndGetsChecksums) {
  remove_checksums();
  EXPECT_EQ(read_answers(), expected_answers);
  check_bit_flips();
}

TEST_F(CatalogDamageTest, FileOfAnEarlierReleaseIsReadableWhileItCannotBeConverted) {
  remove_checksums();
  std::filesystem::create_directories(path.string() + ".new/obstacle");
  EXPECT_EQ(read_answers(), expected_answers);
  // The conversion has given it the mode of the file, with which only root could remove it.
  std::filesystem::permissions(path.string() + ".new", std::filesystem::perms::owner_all);
}

TEST_F(CatalogDamageTest, ConversionDetectsEarlierDamage) {
  remove_checksums();
  const std::string content = read_file();
  for (const char* statement : {"UPDATE categories SET is_deleted = 2 WHERE is_deleted = 0",
                                "PRAGMA writable_schema = ON; UPDATE sqlite_master SET sql = "
                                "replace(sql, 'sequence', 'cursor') WHERE name = 'by_sequence'"}) {
    write_file(content);
    SQLite::Database(path.string(), SQLite::OPEN_READWRITE).exec(statement);
    EXPECT_EQ(read_answers(), std::nullopt) << statement;
  }
}

}  // namespace
}  // namespace obt
