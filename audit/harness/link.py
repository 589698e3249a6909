"""A scenario's handle on one dialled link, whose proxy runs on a thread of the checker."""
import asyncio
import socket
import threading
from collections.abc import Callable

from harness.proxy import DOWN, UP, Address, Proxy

WAYS = {"up": UP, "down": DOWN}


def spawn(work: Callable, *args) -> threading.Thread:
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


class Link(Proxy):
    """`up` is the way from the dialler to its peer, and `down` the way back. A fault has taken effect on return."""

    piece = 4096  # A busy checker cannot keep a high rate with small pieces.

    def __init__(self, host: str, target: Address, on_change: Callable[[bool], None]):
        super().__init__((host, 0), target)
        self.on_change, self._is_cut, self._loop = on_change, False, asyncio.new_event_loop()
        spawn(self._loop.run_forever)
        self._on_loop(self.block, ())
        self.address = "%s:%d" % self._on_loop(self.listen)

    @property
    def carried(self) -> dict[str, int]:
        return {name: self.passed[way] for name, way in WAYS.items()}

    def black_hole(self, *ways: str) -> None:
        """Blocks those ways, or both."""
        blocked = {WAYS[name] for name in ways or WAYS}
        self._on_loop(self.block, blocked)
        self.on_change(len(blocked) == 1)

    def cut(self) -> None:
        """Resets its connections, and every new one until it heals."""
        self._is_cut = True
        self.reset()
        self.on_change(False)

    def reset(self) -> None:
        self._on_loop(self.reset_connections)

    def heal(self, bytes_per_second: float | None = None) -> None:
        self.on_change(True)
        self._is_cut, self.bytes_per_second = False, bytes_per_second
        self._on_loop(self.block, ())

    async def _connect(self, near: socket.socket, far: socket.socket) -> None:
        if self._is_cut:
            raise ConnectionRefusedError
        await super()._connect(near, far)

    def _on_loop(self, action: Callable, *args):
        async def call():
            return action(*args)
        return asyncio.run_coroutine_threadsafe(call(), self._loop).result()
