#include "sim/queued_node.h"

#include "client/queues/client_queue.h"
#include "io/task_scope.h"

namespace twinblock::sim {
namespace {

constexpr double kQueueReplacementProbability = 0.01;

// The queues of one node. They share its simulated event loop, but only the delayed messages connect them.
class QueueSet {
 public:
  QueueSet(RunContext& context, Process& process, ClientNodeOptions options)
      : context_(context),
        process_(process),
        max_message_delay_(choose_value<Duration>(context.random, {2us, 100us, 20ms})),
        node_(create_multi_queue_node(process, process.get_networks(), std::move(options),
                                      get_post_function())),
        queues_(1 + context.random.draw_below(3)) {}

  MultiQueueNode& get_node() const { return *node_; }

  // `start` takes an Attachment& and returns the task of one request.
  template <typename Value, typename Function>
  Task<Value> run_request(Attachment& node_attachment, Function start) {
    const size_t index = context_.random.draw_below(queues_.size() + 1);
    if (index == queues_.size()) co_return co_await start(node_attachment);
    std::shared_ptr<ClientQueue>& slot = queues_[index];
    if (!slot || draw_boolean(context_.random, kQueueReplacementProbability)) {
      slot = create_client_queue(process_, process_.get_network(), get_post_function(),
                                 node_->get_shared_node());
    }
    const std::shared_ptr<ClientQueue> queue = slot;  // A replaced queue closes after its last request.
    context_.count_event("total.queue_requests");
    Task<Value> request =
        start(queue->get_attachment(node_->get_shared_attachment(node_attachment.get_id())));
    co_return co_await request;
  }

 private:
  PostFunction get_post_function() {
    return [this](std::function<void()> function) { messages_.spawn(deliver_message(std::move(function))); };
  }
  Task<> deliver_message(std::function<void()> function) {
    co_await sleep_for(process_, draw_duration(context_.random, 1us, max_message_delay_));
    function();
  }

  RunContext& context_;
  Process& process_;
  Duration max_message_delay_;
  TaskScope messages_{process_};
  std::unique_ptr<MultiQueueNode> node_;
  std::vector<std::shared_ptr<ClientQueue>> queues_;
};

class QueuedAttachment final : public Attachment {
 public:
  QueuedAttachment(QueueSet& queues, std::unique_ptr<Attachment> base)
      : queues_(queues), base_(std::move(base)) {}

  AttachmentId get_id() const override { return base_->get_id(); }
  pb::AttachmentMode get_mode() const override { return base_->get_mode(); }
  const pb::VolumeState& get_volume_state() const override { return base_->get_volume_state(); }
  bool is_fenced() const override { return base_->is_fenced(); }
  void set_change_callback(std::function<void()> callback) override {
    base_->set_change_callback(std::move(callback));
  }
  uint32_t get_access_generation() const override { return base_->get_access_generation(); }
  void abort_io() override { base_->abort_io(); }
  Task<Status> flush() override { return base_->flush(); }
  Task<Result<pb::Reservation>> change_reservation(pb::ReservationRequest request) override {
    return base_->change_reservation(std::move(request));
  }
  Task<Status> detach() override { return base_->detach(); }

  Task<Status> read(uint64_t offset_bytes, MutableByteSpan data) override {
    return queues_.run_request<Status>(*base_,
                                       [=](Attachment& view) { return view.read(offset_bytes, data); });
  }
  Task<Status> write(uint64_t offset_bytes, ByteSpan data, WriteOptions options) override {
    return queues_.run_request<Status>(
        *base_, [=](Attachment& view) { return view.write(offset_bytes, data, options); });
  }
  Task<Status> write_zeroes(uint64_t offset_bytes, uint64_t size_bytes, WriteOptions options) override {
    return queues_.run_request<Status>(
        *base_, [=](Attachment& view) { return view.write_zeroes(offset_bytes, size_bytes, options); });
  }
  Task<Status> compare_and_write(uint64_t offset_bytes, ByteSpan expected, ByteSpan data,
                                 WriteOptions options) override {
    return queues_.run_request<Status>(*base_, [=](Attachment& view) {
      return view.compare_and_write(offset_bytes, expected, data, options);
    });
  }
  Task<Status> fetch_and_add(uint64_t offset_bytes, Addition& addition) override {
    return queues_.run_request<Status>(*base_, [offset_bytes, &addition](Attachment& view) {
      return view.fetch_and_add(offset_bytes, addition);
    });
  }
  Task<Result<BlockStatus>> get_block_status(ByteRange range) override {
    return queues_.run_request<Result<BlockStatus>>(
        *base_, [=](Attachment& view) { return view.get_block_status(range); });
  }

 private:
  QueueSet& queues_;
  std::unique_ptr<Attachment> base_;
};

class QueuedNode final : public ClientNode {
 public:
  QueuedNode(RunContext& context, Process& process, ClientNodeOptions options)
      : queues_(context, process, std::move(options)) {}

  Task<Result<std::unique_ptr<Attachment>>> attach(AttachOptions options) override {
    auto attachment = co_await base_.attach(std::move(options));
    if (!attachment.is_ok()) co_return attachment.get_status();
    co_return std::make_unique<QueuedAttachment>(queues_, std::move(*attachment));
  }
  Task<Status> wait_for_cancellations() override { return base_.wait_for_cancellations(); }
  Task<Status> detach_by_id(AttachmentId attachment_id, VolumeId volume_id) override {
    return base_.detach_by_id(attachment_id, volume_id);
  }
  Task<Status> check_manager(Duration timeout) override { return base_.check_manager(timeout); }
  Task<Result<pb::AttachmentList>> list_attachments(pb::AttachmentQuery query, Duration timeout) override {
    return base_.list_attachments(std::move(query), timeout);
  }
  Task<Result<pb::AdminReply>> call_admin(pb::AdminRequest request, Duration timeout) override {
    return base_.call_admin(std::move(request), timeout);
  }
  const IoMetrics& get_read_metrics() const override { return base_.get_read_metrics(); }
  const IoMetrics& get_write_metrics() const override { return base_.get_write_metrics(); }
  std::vector<pb::SlowRequest> list_slow_requests() const override { return base_.list_slow_requests(); }
  ClientStatistics get_statistics() const override { return base_.get_statistics(); }
  void collect_metrics(MetricsSink& sink) const override { base_.collect_metrics(sink); }

 private:
  QueueSet queues_;
  ClientNode& base_ = queues_.get_node();
};

}  // namespace

std::unique_ptr<ClientNode> create_workload_node(RunContext& context, Process& process,
                                                 ClientNodeOptions options) {
  if (context.options.uses_queues) return std::make_unique<QueuedNode>(context, process, std::move(options));
  return create_client_node(process, process.get_networks(), std::move(options));
}

}  // namespace twinblock::sim
