"""Keeps a trainer running between requests.

Each request runs in a fork of the process as it was when the script called run_trainer, so it
sees no variable, cache, optimizer or random state of an earlier request.
"""

import contextlib
import ctypes
import gc
import os
import stat
import sys
import threading
import traceback
from collections.abc import Callable
from pathlib import Path

import torch

SERVER_VARIABLE = "FEDLEDGER_STAY_RUNNING"
READY_DESCRIPTOR = 3
MADV_COLLAPSE = 25
FORK_OBSTACLE = "the trainer uses threads or CUDA, so it starts again for each request"


def can_fork() -> bool:
    """Report whether a fork equals this process, although it has none of its other threads.

    Helper threads of native libraries, such as the allocator of pyarrow, are safe to lose.
    """
    has_threads = threading.active_count() > 1 or torch.get_num_threads() > 1
    return sys.platform == "linux" and not has_threads and not torch.cuda.is_initialized()


def serve_requests(handle_request: Callable[[], None]) -> None:
    """Call handle_request in a fork for each line of standard input, until that ends."""
    if not stat.S_ISFIFO(os.fstat(READY_DESCRIPTOR).st_mode):
        sys.exit(f"descriptor {READY_DESCRIPTOR} is not the pipe of {SERVER_VARIABLE}")
    _initialize_torch()
    gc.freeze()
    _collapse_heap()
    file_offsets = _read_file_offsets()
    _flush_output()
    while os.write(READY_DESCRIPTOR, b"\n") and os.read(sys.stdin.fileno(), 1):
        for descriptor, offset in file_offsets.items():
            os.lseek(descriptor, offset, os.SEEK_SET)
        process_id = os.fork()
        if process_id == 0:
            os._exit(_run_request(handle_request))
        exit_code = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
        if exit_code != 0:
            sys.exit(exit_code if exit_code > 0 else 128 - exit_code)


def _run_request(handle_request: Callable[[], None]) -> int:
    """Return the exit code. The shutdown of the interpreter would take longer than a request."""
    try:
        handle_request()
    except BaseException as error:
        if not isinstance(error, SystemExit) or error.code:
            traceback.print_exc()
            return 1
    finally:
        _flush_output()
    return 0


def _flush_output() -> None:
    sys.stdout.flush()
    sys.stderr.flush()


def _initialize_torch() -> None:
    """Take one optimizer step, because the first one imports modules for about two seconds."""
    with torch.enable_grad():
        weight = torch.zeros(2, 2, requires_grad=True)
        torch.nn.functional.linear(weight, weight).relu().mean().backward()
        torch.optim.SGD([weight], lr=1).step()


def _collapse_heap() -> None:
    """Move the heap to huge pages, which halves the time of a fork. Linux before 6.1 refuses."""
    madvise = ctypes.CDLL(None).madvise
    madvise.argtypes = [ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int]
    for mapping in Path("/proc/self/maps").read_text().splitlines():
        addresses, permissions, _, _, _, *name = mapping.split()
        if permissions == "rw-p" and name in ([], ["[heap]"]):
            start, end = (int(address, 16) for address in addresses.split("-"))
            madvise(start, end - start, MADV_COLLAPSE)


def _read_file_offsets() -> dict[int, int]:
    """Return the offsets of the files that are open for reading, which forks share."""
    offsets = {}
    for link in list(Path("/proc/self/fd").iterdir()):
        # A pipe has no offset, and the descriptor of the listing is closed by now.
        with contextlib.suppress(OSError):
            if not link.lstat().st_mode & stat.S_IWUSR:
                offsets[int(link.name)] = os.lseek(int(link.name), 0, os.SEEK_CUR)
    return offsets
