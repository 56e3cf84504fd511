"""A workload in which clones bring back bytes that a file has had before."""

from byte_model.model import FileModel, choose_length
from byte_model.worker import LOCK_KINDS, MAX_FILE_BYTES


def run_restored_changes(random, workers):
    """Workers change a file, cache its pages, and restore it from clones, one call at a time."""
    model, backups = FileModel(), []

    def run_synced(worker, *call):
        commit = (random.choice(("sync", "close", "close")),)
        worker.run_calls([call, commit, ("set_old_time",)])

    def change_file(worker, call):
        model.apply_change(call)
        run_synced(worker, *call)

    data = random.randbytes(choose_length(random) + 20_000)
    change_file(random.choice(workers), ("write", "write_only", 0, data))
    for _ in range(8):
        if not backups or random.random() < 0.5:
            random.choice(workers).run_call("save_backup", len(backups))
            backups.append(bytes(model.content))
        reader = random.choice(workers)
        reader.run_call("reopen")
        # This opens the descriptors of the read below.
        source = random.choice(("read_only", "read_write"))
        reader.run_calls([("get_size",), ("read", source, 0, 1), ("evict_pages",)])
        for _ in range(random.randint(1, 2)):
            kind = random.choice(("write", "write", "store", "punch", "truncate"))
            writer = random.choice((reader, random.choice(workers)))
            if kind == "store":
                writer.run_call("reopen")
            change_file(writer, model.choose_change(random, kind, len(model.content)))
        # Without an open, this read can return either version, and caches it.
        reader.run_calls([("get_size",), ("read", source, 0, MAX_FILE_BYTES)])
        for worker in workers:
            if random.random() < 0.8:
                worker.run_call("close")
        index = random.choice((len(backups) - 1, random.randrange(len(backups))))
        run_synced(random.choice(workers), "restore_backup", index, random.random() < 0.5)
        model.content[:] = backups[index]
        if random.random() < 0.5:
            reader.run_call("reopen")
        else:
            kind = random.choice(LOCK_KINDS)
            reader.run_calls([("set_lock", kind, True), ("set_lock", kind, False)])
        model.verify_range(random, reader, range(len(model.content) + 1), ("read_only",))
        model.verify_file(random, reader)
    workers[0].run_call("remove_backups", len(backups))
    return model
