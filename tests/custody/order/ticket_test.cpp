#include <gmock/gmock.h>

#include "custody/order/ticket_book.h"
#include "custody/order/ticket_queue.h"

namespace obt {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The ids descend, so that no test passes by sorting them.
constexpr TransferId kFirst{9, 0};
constexpr TransferId kSecond{8, 0};
constexpr TransferId kThird{7, 0};

std::vector<TransferId> list_next_requests(const TicketBook& book, std::size_t limit = 10) {
  return book.list_next_requests(
      limit, [](const TransferId& id) { return id == kThird; },
      [](const std::string& stream) { return stream != "waiting"; });
}

TEST(TicketOrderTest, WaitingStreamDelaysNoOtherStream) {
  TicketBook book;
  book.add_request(kFirst, "waiting", std::nullopt);
  book.add_request(kSecond, "working", std::nullopt);
  EXPECT_EQ(list_next_requests(book), std::vector{kSecond});
}

std::vector<TransferId> take_pulls(TicketQueue& queue, const TransferId& unknown_id = {}) {
  std::vector<TransferId> ids;
  while (const std::optional<TransferId> id =
             queue.take_next_pull([&](const TransferId& other) { return other != unknown_id; }))
    ids.push_back(*id);
  return ids;
}

TEST(TicketBookTest, RequestWaitsForTheOneThatItOvertook) {
  TicketBook book;
  book.add_request(kSecond, "s", kFirst);
  EXPECT_TRUE(book.is_blocked(kSecond));
  EXPECT_THAT(list_next_requests(book), IsEmpty());

  book.add_request(kFirst, "s", std::nullopt);
  EXPECT_FALSE(book.is_blocked(kSecond));
  EXPECT_THAT(list_next_requests(book), ElementsAre(kFirst, kSecond));
  EXPECT_THAT(list_next_requests(book, 1), ElementsAre(kFirst));
}

TEST(TicketBookTest, BlockedStreamDelaysNoOtherStream) {
  TicketBook book;
  book.add_request(kSecond, "a", kFirst);
  book.add_request(kThird, "b", std::nullopt);
  EXPECT_THAT(list_next_requests(book), ElementsAre(kThird));
}

TEST(TicketBookTest, LostRequestsGoBeforeTheRequestOfANewDisk) {
  TicketBook book;
  book.add_request(kThird, "s", std::nullopt);
  book.add_request(kFirst, "s", std::nullopt);
  book.add_request(kSecond, "s", kFirst);
  ASSERT_THAT(list_next_requests(book), ElementsAre(kFirst, kSecond));
  book.set_ticket(kFirst, "s", 1);
  book.set_ticket(kSecond, "s", 2);
  book.set_last_request("s", kSecond);
  EXPECT_TRUE(book.is_blocked(kThird));

  book.add_request(kThird, "s", book.find_last_request("s"));
  EXPECT_THAT(list_next_requests(book), ElementsAre(kThird));
}

TEST(TicketBookTest, RequestOfALostDiskCannotFollowANewerOne) {
  TicketBook book;
  book.set_last_request("s", kThird);
  book.add_request(kFirst, "s", std::nullopt);
  EXPECT_TRUE(book.is_blocked(kFirst));
  EXPECT_THAT(list_next_requests(book), IsEmpty());
}

TEST(TicketBookTest, CycleOfRequestsEnds) {
  TicketBook book;
  book.set_last_request("s", kFirst);
  book.add_request(kSecond, "s", kFirst);
  book.add_request(kFirst, "s", kSecond);
  EXPECT_THAT(list_next_requests(book), ElementsAre(kSecond));
}

TEST(TicketBookTest, TicketNamesThePreviousOneOfItsStreamWithoutAnOutcome) {
  TicketBook book;
  book.set_ticket(kFirst, "s", 1);
  book.set_ticket(kSecond, "s", 2);
  book.set_ticket({1, 1}, "other", 3);
  book.set_ticket(kThird, "s", 4);
  EXPECT_EQ(book.find_ticket(kThird), (Ticket{4, 2, kSecond}));
  book.remove_pull(kSecond);
  EXPECT_EQ(book.find_ticket(kThird), (Ticket{4, 1, kFirst}));
  EXPECT_THAT(book.list_tickets("s"), ElementsAre(kFirst, kThird));
  book.remove_pull(kFirst);
  EXPECT_EQ(book.find_ticket(kThird), (Ticket{4, 0}));
}

TEST(TicketBookTest, PredecessorsAreEarlierTicketsAndEarlierRequests) {
  TicketBook book;
  book.set_ticket(kFirst, "s", 1);
  book.add_request(kSecond, "s", std::nullopt);
  book.add_request(kThird, "s", kSecond);
  EXPECT_THAT(book.list_predecessors(kFirst), IsEmpty());
  EXPECT_THAT(book.list_predecessors(kThird), testing::UnorderedElementsAre(kFirst, kSecond));
}

TEST(TicketQueueTest, ReleasesInTicketOrderForEveryOrderOfArrival) {
  const std::map<TransferId, Ticket> tickets = {{kFirst, {2, 0}}, {kSecond, {5, 2}}, {kThird, {6, 5}}};
  std::array arrivals = {kThird, kSecond, kFirst};
  for (bool has_next = true; has_next; has_next = std::ranges::next_permutation(arrivals).found) {
    TicketQueue queue;
    std::vector<TransferId> released_ids;
    for (const TransferId& id : arrivals) {
      queue.add_ticket(id, tickets.at(id));
      std::ranges::copy(take_pulls(queue), std::back_inserter(released_ids));
    }
    EXPECT_THAT(released_ids, ElementsAre(kFirst, kSecond, kThird));
    EXPECT_EQ(queue.get_last_number(), 6);
  }
}

TEST(TicketQueueTest, StalePreviousNumberDelaysAndDoesNotReplaceANewerOne) {
  TicketQueue queue;
  queue.add_ticket(kSecond, {5, 2});
  EXPECT_THAT(take_pulls(queue), IsEmpty());
  queue.add_ticket(kSecond, {5, 0});
  queue.add_ticket(kSecond, {5, 2});
  EXPECT_THAT(take_pulls(queue), ElementsAre(kSecond));
}

TEST(TicketQueueTest, RemovedTicketDoesNotLetItsSuccessorOvertake) {
  TicketQueue queue;
  queue.add_ticket(kSecond, {5, 2});
  queue.add_ticket(kThird, {6, 5});
  queue.remove_ticket(kSecond);
  EXPECT_THAT(take_pulls(queue), IsEmpty());
}

TEST(TicketQueueTest, RepeatedNumberDoesNotStandForAnUnknownPull) {
  TicketQueue queue(9);
  queue.add_ticket(kSecond, {10, 9, kFirst});
  EXPECT_THAT(take_pulls(queue, /*unknown_id=*/kFirst), IsEmpty());
}

TEST(TicketQueueTest, PassedTicketStopsTheQueueUntilItIsRenumbered) {
  TicketQueue queue(9);
  queue.add_ticket(kFirst, {9, 0});
  queue.add_ticket(kSecond, {10, 9});
  EXPECT_THAT(take_pulls(queue), IsEmpty());
  queue.add_ticket(kFirst, {11, 0});
  queue.add_ticket(kSecond, {12, 11});
  EXPECT_THAT(take_pulls(queue), ElementsAre(kFirst, kSecond));
}

}  // namespace
}  // namespace obt
