// Encoded plans, plan.csv, cluster.toml and the files of every plan importer and of the planner.
#include <sys/mman.h>

#include <fstream>

#include "base/simulation/virtual_scheduler.h"
#include "format/plan/import/plan_import.h"
#include "format/plan/plan_encoding.h"
#include "fuzz/fuzz_target.h"
#include "programs/planning/node_demand.h"
#include "programs/planning/orbit/orbit_file.h"
#include "programs/planning/orbit/visibility.h"

namespace obt {
namespace {

const Bytes kEncodedPlan = encode_plan({1, {{1, 2, kSimulationEpoch, kSimulationEpoch + 60s, {1000}, {10}}}});

const std::vector<std::pair<std::string, std::string_view>> kSamples = {
    {"encoded", as_text(kEncodedPlan)},
    {"csv",
     "node,station,start,end,downlink_mbps,uplink_mbps\n"
     "sat,gs,2027-01-08T12:01:00.250Z,\"2027-01-08 12:09:00+00:00\",600,20\n"},
    {"toml",
     "[archive]\nstore = 'archive'\n[[nodes]]\nname = 'sat'\nid = 1\nrole = 'orbital'\n"
     "listen = '127.0.0.1:1'\napi = '[::1]:2'\ndata_directory = 'data'\nstorage_bytes = '2 TB'\n"},
    {"ion",
     "@ 2027/01/08-12:00:00\na contact +60 +500 7 101 2500000 0.9\na contact +60 +540 101 7 37500000\n"
     "c contact +60 101 7 250000\nd contact * 7 101\n"},
    {"hdtn",
     R"({"contacts": [{"source": 1, "dest": 2, "startTime": 0, "endTime": 9, "rateBitsPerSec": 5}]})"},
    {"aws", R"({"contactList": [{"contactId": "1", "contactStatus": "SCHEDULED", "groundStation": "Ohio 1",
"satelliteArn": "satellite/s1", "startTime": "2027-01-08T07:01:00-05:00", "endTime": 1.79941014E9}]})"},
    {"stk",
     "Satellite-N7-To-Facility-Kiruna:  Access Summary Report\nN7-To-Kiruna\n------------\n"
     "Access   Start Time (UTCG)   Stop Time (UTCG)   Duration (sec)\n"
     "1   8 Jan 2027 12:01:00.250   8 Jan 2027 12:09:00.000   479.750\n"},
    {"stk", "Start Time (EpSec),Stop Time (EpSec)\n60,540\n"},
    {"stations",
     "station,latitude,longitude,altitude_m,antenna_count,setup_s\ngs,25.9 S,27.7,1540,2,0:00:45\n"},
    {"demand", "node,first_push,push_interval,push_bytes,pull_per_day\nsat,60,3h,\"40,000\",1.5 GB\n"},
    {"orbits",
     "NODE 07\n1 A0123U 26200A   27008.50000000  .00001000  00000-0  50000-4 0  9998\n"
     "2 A0123  97.5000 120.0000 0010000  90.0000 270.0000 15.10000000  1009\n"},
    {"orbits",
     R"([{"NORAD_CAT_ID": 7, "EPOCH": "2027-008T12:00:00", "MEAN_MOTION": 15.1, "ECCENTRICITY": 0.001,
"INCLINATION": 97.5, "RA_OF_ASC_NODE": 120, "ARG_OF_PERICENTER": 90, "MEAN_ANOMALY": 270, "BSTAR": 5e-5}])"},
    {"gmat",
     "Target: N7\n\nObserver: Kiruna\nStart Time (UTC)     Stop Time (UTC)\n"
     "08 Jan 2027 12:01:00.000    08 Jan 2027 12:09:00.000\nNumber of events : 1\n"}};

Path write_memory_file(ByteView content) {
  static const Path path = fmt::format("/proc/self/fd/{}", memfd_create("input", 0));
  std::ofstream(path, std::ios::binary) << as_text(content);
  return path;
}

}  // namespace

std::vector<Bytes> create_seed_inputs() {
  std::vector<Bytes> seeds;
  for (const auto& [format, text] : kSamples) {
    seeds.push_back(prepend_selector(seeds.size(), as_bytes(text)));
    run_fuzz_input(seeds.back());  // Throws if the sample is no longer valid.
  }
  return seeds;
}

void run_fuzz_input(ByteView input) {
  const std::string& format = kSamples[input[0] % kSamples.size()].first;
  const ByteView content = input.subspan(1);
  if (format == "encoded") {
    decode_plan(content).list_upcoming_contacts(1, kSimulationEpoch, 10);
  } else if (format == "csv") {
    format_plan_rows(read_plan_rows({"plan.csv", as_text(content)}));
  } else if (format == "toml") {
    load_cluster_config(write_memory_file(content));
  } else if (format == "stations") {
    read_station_table({"stations.csv", as_text(content)}, StationColumns::kSite);
    read_station_table({"stations.csv", as_text(content)}, StationColumns::kAntennas);
  } else if (format == "demand") {
    for (const NodeDemand& demand : read_demand_table({"demand.csv", as_text(content)}))
      compute_traffic(demand, {kSimulationEpoch, kSimulationEpoch + 2h});
  } else if (format == "orbits") {
    compute_visibility(read_orbit_file(write_memory_file(content)), std::vector<Station>{{.site = {80, 0}}},
                       {{kSimulationEpoch, kSimulationEpoch + 2h}});
  } else {
    const ImportOptions options{BitRate::from_mbps(600), BitRate::from_mbps(20), kSimulationEpoch, "sat",
                                "gs"};
    format_plan_rows(import_plan(write_memory_file(content), format, options).rows);
  }
}

}  // namespace obt
