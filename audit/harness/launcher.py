"""Starts and ends replica processes, and sees to it that none outlives its check."""
import os
import signal
import subprocess
import sys
import threading
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path

# Some checks replace subprocess.Popen, to change the command line of every replica.
real_popen = subprocess.Popen

_usages: dict[Path | str, str] = {}
_usages_lock = threading.Lock()

# Cleans up when its input ends, so also after the check itself got SIGKILL.
JANITOR = """
import contextlib, os, shutil, sys, time
pids = set()
for pid in map(int, sys.stdin):
    pids.add(pid) if pid > 0 else pids.discard(-pid)
for pid in pids:
    with contextlib.suppress(OSError):
        os.killpg(pid, 9)
time.sleep(1 if pids else 0)
for folder in sys.argv[1:]:
    shutil.rmtree(folder, ignore_errors=True)
"""


def _environment() -> dict[str, str]:
    """Ours, without any of the user's own settings for Tideline."""
    return {k: v for k, v in os.environ.items() if not k.startswith("TIDELINE_") or k == "TIDELINE_JAVA_OPTS"}


def has_flag(program: Path | str, flag: str) -> bool:
    """Whether that build's `serve --help` lists it. The program may have to build itself first."""
    with _usages_lock:
        if program not in _usages:
            env = {k: v for k, v in _environment().items() if k not in ("TIDELINE_JAVA_OPTS", "LD_PRELOAD")}
            asked = real_popen([program, "serve", "--help"], env=env, stdin=subprocess.DEVNULL,
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
            usage = asked.communicate()[0]
            if asked.returncode:
                raise ChildProcessError(f"serve --help failed: {usage[-400:]}")
            _usages[program] = usage
    return flag in _usages[program]


class Processes:
    """Those of one fleet. If the check dies before close(), they are killed, and the scratch folders are removed."""

    def __init__(self, *scratch: Path):
        self._started: set[subprocess.Popen] = set()
        self._janitor = real_popen([sys.executable, "-c", JANITOR, *scratch], stdin=subprocess.PIPE,
                                   bufsize=0, start_new_session=True)

    def serve(self, program: Path | str, flags: Sequence, log: Path,
              environment: Mapping[str, str] | None = None, cpus: Collection[int] | None = None) -> subprocess.Popen:
        """Returns at once. The replica's output is appended to the log."""
        pinning = ["taskset", "-c", ",".join(map(str, cpus))] if cpus else []
        with open(log, "ab") as output:
            process = subprocess.Popen([*pinning, program, "serve", *flags], env={**_environment(), **(environment or {})},
                                       stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True)
        self._started.add(process)
        self._janitor.stdin.write(b"%d\n" % process.pid)
        return process

    def end(self, process: subprocess.Popen, how: int = signal.SIGKILL, seconds: float | None = None) -> int:
        """Signals it unless it has ended already, and returns its exit code."""
        if process.poll() is None:
            os.killpg(process.pid, how)
        code = process.wait(seconds)
        if process in self._started:
            self._started.discard(process)
            self._janitor.stdin.write(b"%d\n" % -process.pid)
        return code

    def close(self) -> None:
        for process in list(self._started):
            self.end(process)
        self._janitor.kill()
        self._janitor.wait()
