"""Starts a replica whose wall clock is wrong. It needs gcc."""
from common import *

SHIM = r'''
#define _GNU_SOURCE
#include <time.h>
#include <sys/syscall.h>
#include <unistd.h>
int clock_gettime(clockid_t c, struct timespec *t) { int r = syscall(SYS_clock_gettime, c, t); if (c == CLOCK_REALTIME) t->tv_sec += 3600; return r; }
'''


def start_an_hour_ahead(replica: Replica) -> None:
    shim = str(replica.fleet.dir / "shim.so")
    compiler = attempt(subprocess.run, ["gcc", "-shared", "-fPIC", "-xc", "-o", shim, "-"], input=SHIM.encode())
    reached(getattr(compiler, "returncode", 1) == 0, "gcc could not build the clock's shim")
    start(replica, env={"LD_PRELOAD": shim})
