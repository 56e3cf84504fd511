# shellcheck shell=bash
# Sourced by scripts/test and .ci/run.

# Usage: run_stages COMMAND...
# Runs each command, also after a failure, and prints its output in one piece. A host with 16 cores
# or more runs them at the same time.
run_stages() {
    local stage log_directory failed_stages=()
    local -A process_ids
    log_directory=$(mktemp --directory)
    for stage in "$@"; do
        (
            SECONDS=0
            "$stage"
            echo "$stage passed after $SECONDS s"
        ) &>"$log_directory/${stage##*/}" &
        process_ids[$stage]=$!
        (($(nproc) >= 16)) || wait "$!" || true
    done
    for stage in "$@"; do
        wait "${process_ids[$stage]}" || failed_stages+=("$stage")
        cat "$log_directory/${stage##*/}"
    done
    rm -r "$log_directory"
    ((${#failed_stages[@]} == 0)) || exit_with_error "failed stages: ${failed_stages[*]}"
}
