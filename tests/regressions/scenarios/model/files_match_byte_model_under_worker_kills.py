"""While workers are killed, locks exclude each other, and each loss of a change is reported."""

from byte_model.worker_kills import run_worker_kills

run_worker_kills(default_kill_count=25)
