#include "tools/cli/admin_session.h"

namespace twinblock {
namespace {

const CommandRegistration kRegistration([](CommandLine& command_line) {
  auto volume_ids = std::make_shared<std::vector<uint64_t>>();
  const auto delete_volumes = [volume_ids](AdminSession& session, const GlobalOptions& global) {
    pb::AdminRequest request;
    request.mutable_delete_unknown_volumes()->mutable_volume_ids()->Add(volume_ids->begin(),
                                                                        volume_ids->end());
    const Result<pb::AdminReply> reply = session.send_request(request);
    if (reply.is_ok()) print_message(global, reply->message());
    return reply.get_status();
  };
  add_admin_command(command_line, "cluster delete-unknown-volumes",
                    "Delete data that drives hold and the metadata does not know", delete_volumes)
      .add_option("ID", *volume_ids, "Volume ids, as `cluster status` lists them")
      ->required();
});

}  // namespace
}  // namespace twinblock
