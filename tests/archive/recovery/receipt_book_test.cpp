#include "archive/recovery/receipt_book.h"

#include <gmock/gmock.h>

namespace obt {
namespace {

using testing::ElementsAre;

constexpr BootId kFirstProcess{1};
constexpr BootId kSecondProcess{2};

Receipt make_receipt(std::uint64_t next_index, std::uint32_t checksum = 0, std::uint64_t epoch = 0) {
  return {"records/sat", {next_index, checksum, epoch}};
}

TEST(ReceiptBookTest, KeepsTheHighestReceiptOfOneProcess) {
  ReceiptBook book;
  for (const std::uint64_t index : {3, 7, 5}) book.add_receipt(make_receipt(index), kFirstProcess);
  EXPECT_THAT(book.list_receipts(), ElementsAre(make_receipt(7)));
  EXPECT_FALSE(book.add_receipt(make_receipt(7), kSecondProcess));
}

TEST(ReceiptBookTest, DropsTheReceiptOfAnotherProcessOnlyAfterBothWereVerified) {
  ReceiptBook book;
  book.add_receipt(make_receipt(7), kFirstProcess);
  book.add_receipt(make_receipt(8), kSecondProcess);
  EXPECT_TRUE(has_superseded_receipt(book.list_receipts()));
  EXPECT_FALSE(book.drop_superseded_receipts(std::array{make_receipt(8)}));
  EXPECT_TRUE(book.drop_superseded_receipts(book.list_receipts()));
  EXPECT_THAT(book.list_receipts(), ElementsAre(make_receipt(8)));
}

TEST(ReceiptBookTest, KeepsDifferentRecordsWithOneIndex) {
  ReceiptBook book;
  book.add_receipt(make_receipt(7, 1), kFirstProcess);
  book.add_receipt(make_receipt(7, 2), kSecondProcess);
  EXPECT_THAT(book.list_receipts(), ElementsAre(make_receipt(7, 1), make_receipt(7, 2)));
}

TEST(ReceiptBookTest, NewEpochReplacesEveryEarlierReceipt) {
  ReceiptBook book;
  book.add_receipt({"pulls/sat", {9}}, kFirstProcess);
  book.add_receipt(make_receipt(2, 0, 1), kFirstProcess);
  EXPECT_FALSE(book.add_receipt(make_receipt(7), kSecondProcess));
  EXPECT_THAT(decode_tagged<ReceiptBook>(encode_tagged(book)).list_receipts(),
              ElementsAre(make_receipt(2, 0, 1)));
}

TEST(ReceiptBookTest, KeepsTheMostRecentLogs) {
  ReceiptBook book;
  for (std::size_t index = 0; index <= kMaximumReceiptCount; ++index)
    book.add_receipt({fmt::format("records/sat-{}", index), {1}}, kFirstProcess);
  EXPECT_EQ(book.list_receipts().size(), kMaximumReceiptCount);
  EXPECT_EQ(book.list_receipts().front().log, "records/sat-1");
}

}  // namespace
}  // namespace obt
