// What `obt plan schedule` reports besides the plan.
#pragma once

#include "api/json.h"
#include "programs/planning/plan_prediction.h"
#include "programs/planning/provider_contacts.h"
#include "programs/planning/replanning.h"
#include "programs/planning/search/contact_scheduler.h"

namespace obt {

struct ScheduleComparison {
  Prediction schedule;
  Prediction first_come;
  Prediction bound;
};

ScheduleComparison compare_schedule(const SchedulingProblem& problem, const ContactSchedule& schedule);
Json describe_comparison(const ScheduleComparison& comparison);
std::string format_comparison(const ScheduleComparison& comparison);

// Arrays of objects whose values are strings.
Json describe_advice(const ContactSchedule& schedule, const PassNames& names);
Json describe_changes(const PlanChanges& changes, const PassNames& names, const ProviderContacts& provider);
std::string format_csv_records(std::string_view header, const Json& records);

}  // namespace obt
