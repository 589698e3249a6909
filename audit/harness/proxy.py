"""The TCP proxy that stands on every dialled link, and can block, slow and reset its traffic."""
import asyncio
import contextlib
import multiprocessing
import select
import socket
import struct
import time
from collections.abc import Collection

UP, DOWN = WAYS = 0, 1  # from the dialler to its peer, and back
Address = tuple[str, int]


class Bottleneck:
    """One rate that several proxies share, in order of arrival. Create it before any process that shares it."""

    def __init__(self, bytes_per_second: float):
        self.bytes_per_second, self.free_at = bytes_per_second, multiprocessing.Value("d", 0)

    def enqueue(self, size: int) -> float:
        """When these bytes will have left, by the monotonic clock. The 5 ms make up for a proxy that woke late."""
        with self.free_at.get_lock():
            self.free_at.value = max(self.free_at.value, time.monotonic() - 0.005) + size / self.bytes_per_second
            return self.free_at.value


class Proxy:
    """Call its methods on its event loop. A subclass runs that loop, in a thread or in a process of its own."""

    piece = 1024  # The fewest bytes that a slow link passes at a time.

    def __init__(self, address: Address, target: Address):
        self.target = target
        self.bytes_per_second: float | None = None  # each way
        self.bottleneck: Bottleneck | None = None  # on the way down
        self.passed = multiprocessing.RawArray("q", 2)  # bytes, by way
        self.connections = 0  # accepted so far
        self._address, self._listener = address, None
        self._gates, self._free_at = [asyncio.Event() for _ in WAYS], [0.0 for _ in WAYS]
        self._live: dict[asyncio.Task, tuple[socket.socket, socket.socket]] = {}

    def listen(self) -> Address:
        self._listener = self._listener or self._bound()
        self._listener.listen(128)
        asyncio.get_running_loop().add_reader(self._listener, self._accept)
        return self._listener.getsockname()

    def refuse(self) -> None:
        """Keeps the port, but refuses connections until the next listen()."""
        if self._listener:
            asyncio.get_running_loop().remove_reader(self._listener)
            self._listener.close()
        self._listener = self._bound()

    def block(self, ways: Collection[int]) -> None:
        """Nothing passes those ways, not even a close. As with TCP, held bytes arrive once their way is open again."""
        for way, gate in enumerate(self._gates):
            gate.clear() if way in ways else gate.set()

    def reset_connections(self, only_abandoned: bool = False) -> None:
        for task, ends in self._live.items():
            if not only_abandoned or any(map(_has_hung_up, ends)):
                task.cancel()

    @staticmethod
    def _socket() -> socket.socket:
        s = socket.socket()
        s.setblocking(False)
        s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 18)  # or the proxy would hide megabytes
        return s

    def _bound(self) -> socket.socket:
        s = self._socket()
        s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        s.bind(self._address)
        return s

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            near, far = self._listener.accept()[0], self._socket()
            near.setblocking(False)
            self.connections += 1
            task = asyncio.create_task(self._connect(near, far))
            self._live[task] = near, far
            task.add_done_callback(self._close)

    def _close(self, task: asyncio.Task) -> None:
        broken = task.cancelled() or task.exception()
        for end in self._live.pop(task):
            if broken:
                end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            end.close()

    async def _connect(self, near: socket.socket, far: socket.socket) -> None:
        await asyncio.get_running_loop().sock_connect(far, self.target)
        async with asyncio.TaskGroup() as pumps:
            pumps.create_task(self._pump(near, far, UP))
            pumps.create_task(self._pump(far, near, DOWN))

    async def _pump(self, source: socket.socket, sink: socket.socket, way: int) -> None:
        try:
            while data := await asyncio.get_running_loop().sock_recv(source, self._read_size()):
                await self._pace(len(data), way)
                if self.bottleneck and way == DOWN:
                    await asyncio.sleep(self.bottleneck.enqueue(len(data)) - time.monotonic())
                await self._deliver(data, sink, way)
        finally:
            if not asyncio.current_task().cancelling():
                await self._gates[way].wait()  # a black hole hides a close or an error too
        sink.shutdown(socket.SHUT_WR)

    def _read_size(self) -> int:
        if rate := self.bytes_per_second:
            return max(self.piece, int(rate / 100))
        return self.piece if self.bottleneck else 1 << 18

    async def _pace(self, size: int, way: int) -> None:
        if rate := self.bytes_per_second:
            self._free_at[way] = max(self._free_at[way], time.monotonic() - 0.02) + size / rate
        await asyncio.sleep(self._free_at[way] - time.monotonic())

    async def _deliver(self, data: bytes, sink: socket.socket, way: int) -> None:
        await self._gates[way].wait()
        await asyncio.get_running_loop().sock_sendall(sink, data)
        self.passed[way] += len(data)


def _has_hung_up(end: socket.socket) -> bool:
    poll = select.poll()
    poll.register(end, select.POLLRDHUP)
    return any(events & select.POLLRDHUP for _, events in poll.poll(0))
