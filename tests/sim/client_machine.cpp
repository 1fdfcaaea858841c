#include "sim/client_machine.h"

#include "sim/queued_node.h"

namespace twinblock::sim {
namespace {

constexpr size_t kMaxBurstCount = 6;  // Per attachment. A stalled burst does not hold up the next one.

Task<> run_workload_and_notify(history::RecordedAttachment& attachment,
                               const history::WorkloadOptions& workload, history::StopSignal& stop,
                               history::StopSignal& completion) {
  co_await history::run_workload(attachment, workload, stop);
  completion.request_stop();
}

}  // namespace

// Reads that follow no write are what exposes a lost or resurrected one.
history::WorkloadOptions draw_burst_workload(Random& random, const Scenario& scenario) {
  history::WorkloadOptions workload = scenario.workload;
  if (draw_boolean(random, scenario.read_burst_probability)) workload.mix = {1, 0, 0, 0, 0, 0};
  if (draw_boolean(random)) workload.queue_depth = 1;
  return workload;
}

ClientMachine::ClientMachine(RunContext& context, size_t index, ReservationLog& reservations)
    : Node(context, fmt::format("client-{}", index + 1), Role::kClient),
      index_(index),
      reservations_(reservations) {
  for (const VolumeScenario& volume : context.scenario.volumes) sessions_.push_back({&volume});
}

void ClientMachine::replace_program(ClientProgram& program) {
  crash();
  program_ = &program;
  start();
}

void ClientMachine::start_program() {
  if (program_ != nullptr) return program_->start();
  client_ = create_workload_node(context_, process_, {get_name(), list_manager_addresses(context_.scenario)});
  for (Session& session : sessions_) tasks_.spawn(run_session(session));
}

void ClientMachine::destroy_program() {
  if (program_ != nullptr) return program_->destroy();
  tasks_.cancel_all();
  for (Session& session : sessions_) {
    if (session.attachment &&
        session.attachment->get_attachment().get_mode() == pb::ATTACHMENT_MODE_EXCLUSIVE) {
      session.resumable_id = session.attachment->get_attachment().get_id();
    }
    session.attachment.reset();
    session.burst_count = 0;
  }
  activity_count_ = 0;
  client_.reset();
}

void ClientMachine::cancel_bursts() {
  for (const auto& entry : std::exchange(burst_completions_, {})) {
    if (const auto completion = entry.lock()) completion->request_stop();
  }
}

void ClientMachine::start_burst() {
  if (program_ != nullptr) program_->start_burst();
  burst_requests_.notify_all();
}

void ClientMachine::hold_attachments() {
  if (program_ != nullptr) program_->hold_attachments();
  is_holding_ = true;
}

std::vector<history::RecordedAttachment*> ClientMachine::list_attachments() const {
  std::vector<history::RecordedAttachment*> attachments;
  for (const Session& session : sessions_) {
    if (session.attachment) attachments.push_back(session.attachment.get());
  }
  return attachments;
}

Duration ClientMachine::get_excluded_time(Duration start_time, Duration end_time,
                                          AttachmentId attachment_id) const {
  Duration total{};
  auto intervals = excluded_times_;
  std::erase_if(intervals, [&](const ExcludedInterval& interval) {
    return interval.end_time <= start_time || interval.start_time >= end_time ||
           interval.attachment_id.value_or(attachment_id) != attachment_id;
  });
  std::ranges::sort(intervals, {}, &ExcludedInterval::start_time);
  for (const ExcludedInterval& interval : intervals) {
    total += std::max(Duration::zero(),
                      std::min(interval.end_time, end_time) - std::max(interval.start_time, start_time));
    start_time = std::max(start_time, interval.end_time);  // Overlapping intervals count once.
  }
  return total;
}

Duration ClientMachine::get_latency(const history::Operation& operation) const {
  Duration start_time(operation.invoke_ns);
  if (const auto entry = latency_start_times_.find(&operation); entry != latency_start_times_.end())
    start_time = std::max(start_time, entry->second);
  const Duration end_time(operation.response_ns);
  return end_time - start_time -
         get_excluded_time(start_time, std::max(start_time, end_time), AttachmentId{operation.attachment_id});
}

AttachOptions ClientMachine::draw_attach_options(const VolumeScenario& volume, AttachmentId resumed_id) {
  Random& random = context_.random;
  AttachOptions options{.volume_name = volume.name,
                        .mode = pb::ATTACHMENT_MODE_SHARED,
                        .io_timeout = context_.scenario.io_timeout,
                        .resumed_attachment_id = resumed_id};
  const VolumeUse use = volume.use;
  if (options.resumed_attachment_id != AttachmentId{} || use == VolumeUse::kExclusive ||
      (use == VolumeUse::kMixed && draw_boolean(random, 0.4))) {
    options.mode = pb::ATTACHMENT_MODE_EXCLUSIVE;
  }
  if (options.resumed_attachment_id != AttachmentId{}) return options;
  if (index_ > 0 && draw_boolean(random, 0.12)) options.mode = pb::ATTACHMENT_MODE_READ_ONLY;
  options.preempt = draw_boolean(random, 0.4);
  return options;
}

Task<> ClientMachine::run_session(Session& session) {
  co_await sleep_for(process_, draw_duration(context_.random, 1ms, 100ms));
  while (!is_holding_) {
    ++activity_count_;
    auto attachment = co_await history::RecordedAttachment::attach(
        *client_, get_name(), draw_attach_options(*session.volume, std::exchange(session.resumable_id, {})),
        context_.recording);
    --activity_count_;
    if (attachment.is_ok()) {
      session.attachment = std::move(*attachment);
      co_await use_attachment(session);
    } else {
      spdlog::info("cannot attach {}: {}", session.volume->name, attachment.get_status());
    }
    co_await sleep_for(process_, draw_duration(context_.random, attachment.is_ok() ? 20ms : 500ms, 4s));
  }
}

Task<> ClientMachine::use_attachment(Session& session) {
  Random& random = context_.random;
  const TimePoint end_time = process_.get_time() + random.add_jitter(context_.scenario.attachment_lifetime);
  TaskScope activities(process_);
  while (is_holding_ ||
         (process_.get_time() < end_time && !session.attachment->get_attachment().is_fenced())) {
    if (session.burst_count < kMaxBurstCount) activities.spawn(run_burst(session));
    if (!is_holding_ && session.volume->use == VolumeUse::kReservations && draw_boolean(random, 0.3)) {
      activities.spawn(run_reservation_command(session));
    }
    bool is_requested = false;
    do {
      is_requested = co_await burst_requests_.wait(
          is_holding_ ? kNoDeadline
                      : process_.get_time() + random.add_jitter(context_.scenario.burst_interval));
    } while (is_holding_ && !is_requested);
  }
  ++activity_count_;
  co_await activities.wait_for_all();
  const std::unique_ptr<history::RecordedAttachment> attachment = std::move(session.attachment);
  const Status status = co_await attachment->detach();
  if (!status.is_ok()) spdlog::info("cannot detach {}: {}", session.volume->name, status);
  --activity_count_;
}

Task<> ClientMachine::run_burst(Session& session) {
  ++session.burst_count;
  ++activity_count_;
  const Duration request_time = context_.scenario.get_request_time();
  co_await sleep_for(process_, Duration(context_.random.draw_below(request_time.count())));
  Random& random = context_.random;
  const history::WorkloadOptions workload = draw_burst_workload(random, context_.scenario);
  history::StopSignal stop(process_);
  const auto completion = std::make_shared<history::StopSignal>(process_);
  std::erase_if(burst_completions_, [](const auto& entry) { return entry.expired(); });
  burst_completions_.push_back(completion);
  TaskScope requests(process_);
  requests.spawn(run_workload_and_notify(*session.attachment, workload, stop, *completion));
  if (draw_boolean(random))
    co_await sleep_for(
        process_, draw_duration(random, request_time, context_.scenario.max_burst_length * request_time));
  stop.request_stop();
  const bool is_cancelled = !is_holding_ && draw_boolean(random, context_.scenario.cancellation_probability);
  co_await completion->wait_until(
      is_cancelled ? process_.get_time() + draw_duration(random, request_time / 2, 64 * request_time)
                   : kNoDeadline);
  --activity_count_;
  --session.burst_count;
}

Task<> ClientMachine::run_reservation_command(Session& session) {
  ++activity_count_;
  co_await reservations_.execute_random_command(session.attachment->get_attachment(), index_);
  --activity_count_;
}

}  // namespace twinblock::sim
