"""Mounts that lack a capability."""

import ctypes

PR_CAPBSET_READ, PR_CAPBSET_DROP, CAP_SYS_PTRACE = 23, 24, 19


def is_ptrace_capability_dropped():
    return ctypes.CDLL(None).prctl(PR_CAPBSET_READ, CAP_SYS_PTRACE, 0, 0, 0) == 0


def drop_ptrace_capability():
    """Remove `CAP_SYS_PTRACE` from each program that this process starts, as Docker does.

    This process and its forks keep it, so those programs cannot inspect them.
    """
    assert ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE, 0, 0, 0) == 0
