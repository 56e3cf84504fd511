"""Selects the workers, and starts each in its process."""

import os
import random
import re
import signal

from history.state import MOUNT_COUNT, context, options
from history.workers.appends import run_appender, run_follower, run_locked_append
from history.workers.checkpoints import (
    run_careless_publisher,
    run_checkpoint_reader,
    run_checkpoint_writer,
    run_directory_checkpoint,
)
from history.workers.clones import run_backup_restore, run_clone_model
from history.workers.file_model import run_file_model
from history.workers.locks import (
    run_database,
    run_killed_holder,
    run_lock_counter,
    run_lock_model,
    run_lock_queue,
)
from history.workers.namespace import (
    run_attribute_limits,
    run_lease_holder,
    run_link_race,
    run_lister,
    run_name_race,
    run_namespace_model,
    run_token_mover,
)
from history.workers.open_files import (
    run_delayed_commit,
    run_file_storm,
    run_mapped_slot,
    run_shared_file_writer,
    run_unlinked_file,
)
from history.workers.quotas import run_quota_model, run_quota_race, run_usage_model
from history.workers.registers import run_register_reader, run_register_writer
from history.workers.space import run_churn, run_filler, run_reservation
from history.workers.trees import run_sealed_reader, run_trash_restorer, run_tree_commands


def list_tasks():
    """Return the function and the argument of each selected worker."""
    counts = {
        run_checkpoint_writer: 6,
        run_directory_checkpoint: 1,
        run_namespace_model: 2,
        run_lister: 1,
        run_lock_model: 1,
        run_tree_commands: 1,
        run_quota_model: 1,
        run_file_model: options.model_count,
        run_register_writer: 2,
        run_shared_file_writer: 6,
        run_careless_publisher: 6,
        run_sealed_reader: 3,
        run_reservation: 2,
        run_usage_model: 1,
        run_quota_race: 2,
        run_link_race: 6,
        run_clone_model: 4,
        run_lock_queue: 1,
        run_attribute_limits: 1,
        run_backup_restore: 1,
        run_trash_restorer: 2,
        run_token_mover: 6,
        run_file_storm: 6 * bool(options.storm),
        run_filler: MOUNT_COUNT * options.filler,
    } | dict.fromkeys(
        [
            run_locked_append,
            run_delayed_commit,
            run_register_reader,
            run_killed_holder,
            run_checkpoint_reader,
            run_lease_holder,
            run_name_race,
            run_appender,
            run_follower,
            run_lock_counter,
            run_database,
            run_unlinked_file,
            run_mapped_slot,
            run_churn,
        ],
        MOUNT_COUNT,
    )
    return [
        (function, argument)
        for function, count in counts.items()
        for argument in range(count)
        if re.search(options.workers, function.__name__)
        and not re.search(options.skipped_workers, function.__name__)
    ]


def run_worker(index, function, argument):
    context.worker_index, context.scratch_descriptor = index, os.memfd_create("scratch")
    random.seed(options.seed * 1000 + index)
    if options.signals and index % 2:
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
    function(argument)
