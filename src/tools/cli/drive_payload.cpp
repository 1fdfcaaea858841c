#include "tools/cli/drive_payload.h"

#include <openssl/evp.h>

#include <array>

#include "base/ids.h"
#include "target/write_filtering_drive.h"

namespace twinblock {
namespace {

class PayloadView final : public WriteFilteringDrive {
 public:
  PayloadView(Drive& device, LuksHeader header, std::string key)
      : WriteFilteringDrive(device), header_(std::move(header)), key_(std::move(key)) {}

  uint64_t get_size_bytes() const override {
    return drive_->get_size_bytes() - std::min(drive_->get_size_bytes(), header_.payload_offset_bytes);
  }
  uint32_t get_alignment_bytes() const override {
    return std::max(drive_->get_alignment_bytes(), header_.sector_bytes);
  }

  Task<Status> read(uint64_t offset_bytes, MutableByteSpan data) override {
    return read_uncached(offset_bytes, data);
  }
  Task<Status> read_uncached(uint64_t offset_bytes, MutableByteSpan data) override {
    TWINBLOCK_CO_RETURN_IF_ERROR(
        co_await drive_->read_uncached(header_.payload_offset_bytes + offset_bytes, data));
    co_return apply_cipher(offset_bytes, data, false);
  }
  // A hole does not decrypt to zeros.
  Task<uint64_t> find_next_data(uint64_t offset_bytes) override { co_return offset_bytes; }
  Task<Status> write_durably(uint64_t offset_bytes, ByteSpan data) override {
    Buffer ciphertext(data.size());
    std::ranges::copy(data, ciphertext.begin());
    TWINBLOCK_CO_RETURN_IF_ERROR(apply_cipher(offset_bytes, ciphertext, true));
    co_return co_await drive_->write_durably(header_.payload_offset_bytes + offset_bytes, ciphertext);
  }
  Task<Status> write(std::span<const DriveWrite> writes) override {
    for (const DriveWrite& entry : writes)
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await write_durably(entry.offset_bytes, entry.data));
    co_return Status();
  }
  Task<Status> allocate(uint64_t offset_bytes, uint64_t size_bytes) override {
    return drive_->allocate(header_.payload_offset_bytes + offset_bytes, size_bytes);
  }
  Task<Status> deallocate(uint64_t offset_bytes, uint64_t size_bytes) override {
    return drive_->deallocate(header_.payload_offset_bytes + offset_bytes, size_bytes);
  }

 private:
  // aes-xts-plain64. In LUKS2 the tweak counts 512-byte units, whatever the sector size is.
  Status apply_cipher(uint64_t offset_bytes, MutableByteSpan data, bool encrypts) const {
    if (key_.empty()) return {};
    const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(EVP_CIPHER_CTX_new(),
                                                                                  EVP_CIPHER_CTX_free);
    bool is_ok = context && std::ssize(key_) == EVP_CIPHER_get_key_length(EVP_aes_256_xts()) &&
                 offset_bytes % header_.sector_bytes == 0 && data.size() % header_.sector_bytes == 0;
    for (size_t position = 0; is_ok && position < data.size(); position += header_.sector_bytes) {
      const std::array<uint64_t, 2> tweak = {(offset_bytes + position) / kSectorSize, 0};
      auto* const sector = reinterpret_cast<unsigned char*>(data.data() + position);
      int output_bytes = 0;
      is_ok =
          EVP_CipherInit_ex(context.get(), EVP_aes_256_xts(), nullptr,
                            reinterpret_cast<const unsigned char*>(key_.data()),
                            reinterpret_cast<const unsigned char*>(tweak.data()), encrypts ? 1 : 0) == 1 &&
          EVP_CipherUpdate(context.get(), sector, &output_bytes, sector,
                           static_cast<int>(header_.sector_bytes)) == 1;
    }
    if (is_ok) return {};
    return make_error(ErrorCode::kIoError, "cannot apply the key of {} to {} bytes at offset {}", get_path(),
                      data.size(), offset_bytes);
  }

  LuksHeader header_;
  std::string key_;
};

}  // namespace

std::unique_ptr<Drive> create_payload_view(Drive& device, const LuksHeader& header, std::string key) {
  return std::make_unique<PayloadView>(device, header, std::move(key));
}

}  // namespace twinblock
