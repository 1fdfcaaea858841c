# shellcheck shell=bash
# Concurrent jobs for scripts/test and scripts/check-merge. Each job is a process group with its own log.

job_logs=()
trap stop_jobs EXIT

# Usage: start_job COMMAND [ARGUMENT...]
start_job() {
  local log_path
  log_path=$(mktemp)
  set -m
  "$@" </dev/null >"$log_path" 2>&1 &
  set +m
  job_logs[$!]=$log_path
}

# Prints each job's output, and exits with the status of the first one that has failed.
wait_for_jobs() {
  local process_id exit_status
  for process_id in "${!job_logs[@]}"; do
    exit_status=0
    wait "$process_id" || exit_status=$?
    cat "${job_logs[$process_id]}"
    rm "${job_logs[$process_id]}"
    unset "job_logs[$process_id]"
    [ "$exit_status" = 0 ] || exit "$exit_status"
  done
}

stop_jobs() {
  local process_id
  for process_id in "${!job_logs[@]}"; do
    kill -- "-$process_id" 2>/dev/null || true
    rm "${job_logs[$process_id]}"
  done
}
