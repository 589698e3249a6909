"""A TCP proxy for one dialled link, which can lose, slow and reset its traffic."""
import contextlib
import socket
import struct
import threading
import time


def spawn(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def abort(connection):
    with contextlib.suppress(OSError):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.shutdown(socket.SHUT_RDWR)
    connection.close()


class Bottleneck:
    """One rate that several links share on their way down, in order of arrival."""

    def __init__(self, bytes_per_second):
        self.bytes_per_second, self.free_at, self.lock = bytes_per_second, 0, threading.Lock()

    def carry(self, count):
        with self.lock:
            self.free_at = through = max(self.free_at, time.time()) + count / self.bytes_per_second
        time.sleep(max(0, through - time.time()))


class Link:
    """`up` is the way from the dialler to its peer, and `down` the way back."""

    def __init__(self, host, target, on_change):
        self.target, self.on_change = target, on_change
        self.blocked, self.refusing, self.bytes_per_second = set(), False, None
        self.piece = 4096  # What a slow link passes at a time. A busy checker cannot keep a high rate with small pieces.
        self.bottleneck = None
        self.carried = {"up": 0, "down": 0}
        self.sockets = []
        self.listener = socket.create_server((host, 0))
        self.address = "%s:%d" % self.listener.getsockname()
        spawn(self._accept)

    def black_hole(self, *ways):
        """Nothing passes and nothing is closed. As with TCP, held bytes arrive if the link heals in time."""
        self.blocked = set(ways or ("up", "down"))
        self.on_change(len(self.blocked) == 1)

    def cut(self):
        self.refusing = True
        self.reset()
        self.on_change(False)

    def reset(self):
        doomed, self.sockets = self.sockets, []
        for connection in doomed:
            abort(connection)

    def heal(self, bytes_per_second=None):
        self.on_change(True)
        self.blocked, self.refusing, self.bytes_per_second = set(), False, bytes_per_second

    def _accept(self):
        while True:
            near, _ = self.listener.accept()
            try:
                if self.refusing:
                    raise ConnectionRefusedError
                far = socket.create_connection(self.target)
            except OSError:
                abort(near)
                continue
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.sockets += [near, far]
            spawn(self._pump, near, far, "up")
            spawn(self._pump, far, near, "down")

    def _pump(self, source, sink, way):
        with contextlib.suppress(OSError):
            while data := source.recv(self.piece if self.bytes_per_second or self.bottleneck else 65536):
                self._wait_while_blocked(way)
                if rate := self.bytes_per_second:
                    time.sleep(len(data) / rate)
                if self.bottleneck and way == "down":
                    self.bottleneck.carry(len(data))
                if self.refusing:
                    break
                self.carried[way] += len(data)
                sink.sendall(data)
        self._wait_while_blocked(way)
        abort(source)
        abort(sink)

    def _wait_while_blocked(self, way):
        while way in self.blocked:
            time.sleep(0.02)
