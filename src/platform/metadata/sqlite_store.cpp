#include "platform/metadata/sqlite_store.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sqlite3.h>
#include <sys/file.h>

#include "base/files.h"
#include "base/quoted_text.h"
#include "io/synchronization.h"

namespace twinblock {
namespace {

constexpr int64_t kSchemaVersion = 1;
// On a nearly full disk, small transactions succeed between the failures.
constexpr Duration kFaultLifetime = 3s;
constexpr Duration kSqliteRetryInterval = 1s;
// A backup with the sqlite3 shell may hold a lock briefly.
constexpr int kBusyTimeoutMs = 5000;
constexpr const char* kSchema = R"(
  CREATE TABLE entries (key BLOB PRIMARY KEY, value BLOB NOT NULL);
  CREATE TABLE leadership (term INTEGER NOT NULL);
  INSERT INTO leadership VALUES (0);
  PRAGMA user_version = 1;)";

using Statement = std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)>;

std::string get_column_bytes(const Statement& statement, int column_index) {
  const auto* bytes = static_cast<const char*>(sqlite3_column_blob(statement.get(), column_index));
  return bytes == nullptr ? "" : std::string(bytes, sqlite3_column_bytes(statement.get(), column_index));
}

class SqliteStore final : public MetadataStore {
 public:
  SqliteStore(UringEnvironment& environment, std::string path)
      : environment_(environment), path_(std::move(path)) {}
  ~SqliteStore() override { sqlite3_close(database_); }

  Status open_database() {
    // SQLite creates its other files with the mode of this one. Closing any descriptor of the file would drop
    // SQLite's own locks, so this one outlives the connection.
    lock_file_ = FileDescriptor(open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    if (!lock_file_.is_valid()) return make_system_error(errno, "cannot open " + path_);
    if (flock(lock_file_.get(), LOCK_EX | LOCK_NB) != 0) {
      if (errno != EWOULDBLOCK) return make_system_error(errno, "cannot lock " + path_);
      return make_error(ErrorCode::kBusy, "{} is in use by another manager", path_);
    }
    TWINBLOCK_RETURN_IF_ERROR(sync_parent_directory(path_));
    if (sqlite3_open_v2(path_.c_str(), &database_, SQLITE_OPEN_READWRITE, nullptr) != SQLITE_OK)
      return get_error();
    sqlite3_busy_timeout(database_, kBusyTimeoutMs);
    const Result<int64_t> version = query_integer("PRAGMA user_version");
    if (!version.is_ok()) return version.get_status();
    if (*version != 0 && *version != kSchemaVersion) {
      return make_error(ErrorCode::kUnsupportedVersion,
                        "{} has schema version {}; this release supports version {}", path_, *version,
                        kSchemaVersion);
    }
    const Result<int64_t> table_count = query_integer("SELECT count(*) FROM sqlite_schema");
    if (!table_count.is_ok()) return table_count.get_status();
    if (*version == 0 && *table_count != 0)
      return make_error(ErrorCode::kInvalidArgument, "{} is the database of another application", path_);
    // Where WAL is unavailable SQLite silently keeps its rollback journal, which is durable only with EXTRA.
    TWINBLOCK_RETURN_IF_ERROR(execute_sql("PRAGMA synchronous = EXTRA; PRAGMA journal_mode = WAL"));
    return *version == 0 ? run_transaction([&] { return execute_sql(kSchema); }) : Status();
  }

  Task<uint64_t> acquire_leadership(uint64_t minimum_term) override {
    for (;;) {
      const Status status = co_await run_in_worker([&] { return advance_term(minimum_term); });
      if (status.is_ok()) co_return term_;
      spdlog::error("cannot start a term: {}", status);
      co_await sleep_for(environment_, kSqliteRetryInterval);
    }
  }

  Task<> wait_until_leadership_lost() override { co_await sleep_until(environment_, kNoDeadline); }

  Task<Result<std::map<std::string, std::string>>> load_all() override {
    std::map<std::string, std::string> entries;
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await run_in_worker([&] { return read_entries(entries); }));
    co_return entries;
  }

  Task<Status> commit(std::vector<Mutation> mutations) override {
    // The file lock makes this manager the only possible leader.
    if (mutations.empty()) co_return Status();
    co_return co_await run_in_worker([&] { return apply_mutations(mutations); });
  }

  std::vector<StoreFault> list_faults() const override {
    if (last_failure_.is_ok() || environment_.get_time() - last_failure_time_ > kFaultLifetime) return {};
    const bool is_full = last_failure_.get_code() == ErrorCode::kNoSpace;
    return {{is_full ? StoreFault::Kind::kDiskFull : StoreFault::Kind::kFailed, "",
             std::string(last_failure_.get_message())}};
  }

 private:
  Task<Status> run_in_worker(std::function<Status()> body) {
    Status status;
    co_await environment_.run_blocking([&] { status = run_transaction(body); });
    if (!status.is_ok()) {
      last_failure_ = status;
      last_failure_time_ = environment_.get_time();
    }
    co_return status;
  }

  Status run_transaction(const std::function<Status()>& body) {
    TWINBLOCK_RETURN_IF_ERROR(execute_sql("BEGIN IMMEDIATE"));
    Status status = body();
    if (status.is_ok()) status = execute_sql("COMMIT");
    if (!status.is_ok()) (void)execute_sql("ROLLBACK");
    return status;
  }

  Status advance_term(uint64_t minimum_term) {
    const Result<int64_t> term = query_integer("SELECT term FROM leadership");
    if (!term.is_ok()) return term.get_status();
    term_ = std::max({static_cast<uint64_t>(*term) + 1, term_ + 1, minimum_term});
    return execute_sql(fmt::format("UPDATE leadership SET term = {}", term_).c_str());
  }

  // A damaged page can hide a row, or keep the old version of one. No checksum of a record shows that.
  Status check_integrity() {
    const Statement statement = prepare_statement("PRAGMA integrity_check(1)");
    if (!statement || sqlite3_step(statement.get()) != SQLITE_ROW) return get_error();
    const std::string result = get_column_bytes(statement, 0);
    if (result == "ok") return {};
    return make_error(ErrorCode::kDataLoss,
                      "{} is damaged ({}); stop the manager, delete the database, start the manager and run "
                      "`twinblock cluster recover-metadata`",
                      path_, quote_text(result));
  }

  // Other SQLite clients ignore the file lock. A commit on top of a restored backup would hide its age.
  Status check_data_version() {
    const Result<int64_t> version = query_integer("PRAGMA data_version");
    if (!version.is_ok()) return version.get_status();
    if (!data_version_) data_version_ = *version;
    if (data_version_ == *version) return {};
    return make_error(ErrorCode::kBusy, "another program has changed {}", path_);
  }

  Status read_entries(std::map<std::string, std::string>& entries) {
    data_version_.reset();
    TWINBLOCK_RETURN_IF_ERROR(check_data_version());
    TWINBLOCK_RETURN_IF_ERROR(check_integrity());
    const Statement statement = prepare_statement("SELECT key, value FROM entries");
    int code = SQLITE_ERROR;
    while (statement && (code = sqlite3_step(statement.get())) == SQLITE_ROW)
      entries.emplace(get_column_bytes(statement, 0), get_column_bytes(statement, 1));
    return code == SQLITE_DONE ? Status() : get_error();
  }

  Status apply_mutations(const std::vector<Mutation>& mutations) {
    TWINBLOCK_RETURN_IF_ERROR(check_data_version());
    const Statement put = prepare_statement("INSERT OR REPLACE INTO entries VALUES (?, ?)");
    const Statement erase = prepare_statement("DELETE FROM entries WHERE key = ?");
    if (!put || !erase) return get_error();
    for (const auto& [key, value] : mutations) {
      sqlite3_stmt* statement = value ? put.get() : erase.get();
      sqlite3_bind_blob64(statement, 1, key.data(), key.size(), SQLITE_STATIC);
      if (value) sqlite3_bind_blob64(statement, 2, value->data(), value->size(), SQLITE_STATIC);
      if (sqlite3_step(statement) != SQLITE_DONE) return get_error();
      sqlite3_reset(statement);
    }
    return {};
  }

  Result<int64_t> query_integer(const char* sql) {
    const Statement statement = prepare_statement(sql);
    if (!statement || sqlite3_step(statement.get()) != SQLITE_ROW) return get_error();
    return sqlite3_column_int64(statement.get(), 0);
  }

  Statement prepare_statement(const char* sql) {
    sqlite3_stmt* statement = nullptr;
    sqlite3_prepare_v2(database_, sql, -1, &statement, nullptr);
    return {statement, sqlite3_finalize};
  }

  Status execute_sql(const char* sql) {
    return sqlite3_exec(database_, sql, nullptr, nullptr, nullptr) == SQLITE_OK ? Status() : get_error();
  }

  Status get_error() const {
    const bool is_full =
        sqlite3_errcode(database_) == SQLITE_FULL || sqlite3_system_errno(database_) == ENOSPC;
    return make_error(is_full ? ErrorCode::kNoSpace : ErrorCode::kIoError, "{}: {}", path_,
                      sqlite3_errmsg(database_));
  }

  UringEnvironment& environment_;
  std::string path_;
  FileDescriptor lock_file_;
  sqlite3* database_ = nullptr;
  uint64_t term_ = 0;
  std::optional<int64_t> data_version_;  // At the last load_all().
  Status last_failure_;
  TimePoint last_failure_time_;
};

}  // namespace

Result<std::unique_ptr<MetadataStore>> open_sqlite_store(UringEnvironment& environment,
                                                         const std::string& path) {
  auto store = std::make_unique<SqliteStore>(environment, path);
  TWINBLOCK_RETURN_IF_ERROR(store->open_database());
  return store;
}

}  // namespace twinblock
