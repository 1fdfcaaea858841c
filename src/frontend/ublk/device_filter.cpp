#include "frontend/ublk/device_filter.h"

#include <fcntl.h>
#include <linux/bpf.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <vector>

namespace twinblock {
namespace {

std::string get_cgroup_path() {
  std::ifstream file("/proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("0::")) return "/sys/fs/cgroup" + line.substr(3);
  }
  return {};
}

// A cgroup device program. It returns 0 if this process accesses a block device, and otherwise 1.
std::vector<bpf_insn> build_program(const struct stat& pid_namespace) {
  constexpr int16_t kResultOffset = -static_cast<int16_t>(sizeof(bpf_pidns_info));
  constexpr int16_t kProcessIdOffset = kResultOffset + static_cast<int16_t>(offsetof(bpf_pidns_info, tgid));
  // Each is {opcode, destination, source, offset, immediate}.
  return {
      {BPF_LDX | BPF_MEM | BPF_W, BPF_REG_6, BPF_REG_1, offsetof(bpf_cgroup_dev_ctx, access_type), 0},
      {BPF_ALU | BPF_AND, BPF_REG_6, 0, 0, 0xffff},  // The device type.
      {BPF_ALU | BPF_MOV, BPF_REG_1, 0, 0, static_cast<int32_t>(pid_namespace.st_dev)},
      {BPF_ALU | BPF_MOV, BPF_REG_2, 0, 0, static_cast<int32_t>(pid_namespace.st_ino)},
      {BPF_ALU64 | BPF_MOV | BPF_X, BPF_REG_3, BPF_REG_10, 0, 0},
      {BPF_ALU64 | BPF_ADD, BPF_REG_3, 0, 0, kResultOffset},
      {BPF_ALU | BPF_MOV, BPF_REG_4, 0, 0, sizeof(bpf_pidns_info)},
      {BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_get_ns_current_pid_tgid},  // Stores zeros in another namespace.
      {BPF_LDX | BPF_MEM | BPF_W, BPF_REG_1, BPF_REG_10, kProcessIdOffset, 0},
      {BPF_ALU | BPF_MOV, BPF_REG_0, 0, 0, 1},
      {BPF_JMP | BPF_JNE, BPF_REG_6, 0, 2, BPF_DEVCG_DEV_BLOCK},
      {BPF_JMP | BPF_JNE, BPF_REG_1, 0, 1, getpid()},
      {BPF_ALU | BPF_MOV, BPF_REG_0, 0, 0, 0},
      {BPF_JMP | BPF_EXIT, 0, 0, 0, 0},
  };
}

Result<FileDescriptor> call_bpf(bpf_cmd command, const bpf_attr& attributes, const std::string& action) {
  FileDescriptor result(static_cast<int>(syscall(SYS_bpf, command, &attributes, sizeof(attributes))));
  if (!result.is_valid()) return make_system_error(errno, action);
  return result;
}

}  // namespace

Result<FileDescriptor> deny_block_devices() {
  struct stat pid_namespace{};
  if (stat("/proc/self/ns/pid", &pid_namespace) != 0) return make_system_error(errno, "/proc/self/ns/pid");
  const FileDescriptor cgroup(open(get_cgroup_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!cgroup.is_valid()) return make_system_error(errno, "open the cgroup v2 directory of this process");

  const std::vector<bpf_insn> instructions = build_program(pid_namespace);
  bpf_attr attributes;
  std::memset(&attributes, 0, sizeof(attributes));  // The kernel checks the unused bytes of the union.
  attributes.prog_type = BPF_PROG_TYPE_CGROUP_DEVICE;
  attributes.insn_cnt = instructions.size();
  attributes.insns = reinterpret_cast<uintptr_t>(instructions.data());
  attributes.license = reinterpret_cast<uintptr_t>("");
  const Result<FileDescriptor> program = call_bpf(BPF_PROG_LOAD, attributes, "load a cgroup device program");
  if (!program.is_ok()) return program.get_status();

  std::memset(&attributes, 0, sizeof(attributes));
  attributes.link_create.prog_fd = program->get();
  attributes.link_create.target_fd = cgroup.get();
  attributes.link_create.attach_type = BPF_CGROUP_DEVICE;
  return call_bpf(BPF_LINK_CREATE, attributes, "attach a device program to the cgroup of this process");
}

}  // namespace twinblock
