#include "transport/routing/contact_graph.h"

#include <gmock/gmock.h>

namespace obt {
namespace {

// The example of Fraire, De Jonckere and Burleigh, "Routing in the Space Internet" (JNCA 174, 2021).
TEST(ContactGraphTest, FindsTheSevenRoutesOfTheTutorial) {
  ContactGraph graph;
  for (const GraphContact& contact : std::vector<GraphContact>{{1, 2, 0, 60},
                                                               {2, 3, 0, 60},
                                                               {1, 3, 0, 60},
                                                               {3, 4, 0, 30},
                                                               {1, 5, 10, 20},
                                                               {4, 5, 0, 10},
                                                               {4, 5, 30, 40},
                                                               {4, 5, 50, 60}}) {
    graph.contacts.push_back({contact.from, contact.to, contact.start, contact.end, 1, 1});
    graph.contacts.push_back({contact.to, contact.from, contact.start, contact.end, 1, 1});
  }
  using Summary = std::tuple<std::string, double, double, double>;  // Path, delivery time, end, volume.
  std::vector<Summary> routes;
  RouteSearch search(graph, 1, 5);
  while (const std::optional<Route> route = search.find_next_route()) {
    std::string path = "1";
    double end = kUnlimited;
    for (const std::size_t hop : route->hops) {
      path += std::to_string(graph.contacts[hop].to);
      end = std::min(end, graph.contacts[hop].end);
    }
    routes.emplace_back(path, route->best_delivery_time, end, VolumeLedger(graph).book_route(*route).volume);
  }
  const std::vector<Summary> expected = {{"1345", 3, 10, 8},   {"12345", 4, 10, 7},   {"15", 11, 20, 10},
                                         {"1345", 31, 30, 10}, {"12345", 31, 30, 10}, {"1345", 51, 30, 10},
                                         {"12345", 51, 30, 10}};
  EXPECT_EQ(routes, expected);
}

TEST(ContactGraphTest, QueuesRoutesOnASharedContact) {
  const ContactGraph graph{{{1, 2, 0, 10, 100}, {1, 2, 20, 30, 100}, {2, 3, 0, kUnlimited, 10, 0, 50}}};
  VolumeLedger ledger(graph);
  EXPECT_EQ(ledger.book_route({{0, 2}}).hops.back().last_byte_time, 105);
  EXPECT_EQ(ledger.book_route({{1, 2}}).hops.back().last_byte_time, 205);
  EXPECT_EQ(ledger.book_route({{1, 2}}).volume, 0);
}

TEST(ContactGraphTest, LimitsVolumeByRelayStorage) {
  const ContactGraph graph{{{1, 2, 0, 10, 100}, {1, 2, 20, 30, 100}, {2, 3, 0, kUnlimited, 10}}, {{2, 300}}};
  VolumeLedger ledger(graph);
  EXPECT_EQ(ledger.book_route({{0, 2}}).volume, 400);
  EXPECT_EQ(ledger.book_route({{1, 2}}).volume, 200);
}

}  // namespace
}  // namespace obt
