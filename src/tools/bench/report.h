#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "tools/bench/cpu_meter.h"
#include "tools/bench/shared_state.h"

namespace twinblock::bench {

using Report = nlohmann::ordered_json;

// The IOPS and latencies of the IO that completed in one interval.
Report summarize_interval(const WorkloadPlan& plan, const SharedState& shared, size_t interval_index);
// docs/reference/benchmarking.md describes the fields.
Report create_report(const WorkloadPlan& plan, const SharedState& shared, const CpuUsage& cpu);

std::string format_interval(const Report& interval);
std::string format_report(const Report& report);

}  // namespace twinblock::bench
