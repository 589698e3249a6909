"""Emulates a virtual machine that is reverted with its memory and its wall clock, by giving two starts the same chance and time. Needs gcc."""
from collections.abc import Callable

from replication import *

SHIM = r'''
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>
static int over;
static int replaying(void) { int e = errno; over = over || access(getenv("REPLAY_WHILE"), F_OK); errno = e; return !over; }
int clock_gettime(clockid_t c, struct timespec *t) {
    int r = syscall(SYS_clock_gettime, c, t);
    if (c == CLOCK_REALTIME) t->tv_sec -= atol(getenv("REPLAY_SECONDS"));
    int e = errno;
    if (c == CLOCK_REALTIME && !access(getenv("FROZEN_WHILE"), F_OK)) t->tv_sec = atol(getenv("FROZEN_AT")), t->tv_nsec = 0;
    errno = e;
    return r;
}
ssize_t read(int fd, void *to, size_t n) {
    struct stat s;
    if (replaying() && !fstat(fd, &s) && S_ISCHR(s.st_mode) && (s.st_rdev == makedev(1, 8) || s.st_rdev == makedev(1, 9)))
        return memset(to, 7, n), n;
    return syscall(SYS_read, fd, to, n);
}
'''


class MachineSnapshot:
    """Stops a train, cuts it off and notes its disk and the time. The writes of `unsent` are the same on both sides of the revert."""

    def __init__(self, train: Replica, unsent: Callable[[], str] | None = None) -> None:
        self.train, self.unsent, self.shim = train, unsent, train.fleet.dir / "shim.so"
        compiler = attempt(subprocess.run, ["gcc", "-shared", "-fPIC", "-xc", "-o", self.shim, "-"], input=SHIM.encode())
        reached(getattr(compiler, "returncode", 1) == 0, "gcc could not build the shim")
        stop(train), train.save(), train.cut()
        self.taken_at, self.written_at = now(), int(time.time()) + 20
        self.last_tag = self._resume()

    def revert(self) -> None:
        """Leaves the train cut off."""
        self.train.kill(), self.train.restore(), self.train.cut()
        reached(self._resume() == self.last_tag, "the revert did not bring back the same clock")

    def _resume(self) -> str | None:
        replaying, frozen = self.train.fleet.dir / "replaying", self.train.fleet.dir / "frozen"
        replaying.touch()
        behind = int(now() - self.taken_at)
        start(self.train, env={"LD_PRELOAD": str(self.shim), "REPLAY_WHILE": str(replaying), "REPLAY_SECONDS": str(behind),
                               "FROZEN_WHILE": str(frozen), "FROZEN_AT": str(self.written_at)})
        replaying.unlink()
        if not self.unsent:
            return None
        reached(time.time() - behind < self.written_at, "the start took too long")
        time.sleep(self.written_at + behind - time.time())
        frozen.touch()
        tag = self.unsent()
        frozen.unlink()
        return tag
