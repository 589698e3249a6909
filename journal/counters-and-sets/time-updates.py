#!/usr/bin/env python3
"""Times updates against patches through HTTP. Usage: time-updates.py LAUNCHER FOLDER [PATTERN of the cases to run]"""
import asyncio
import json
import random
import re
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

Request = tuple[str, str, str]
SECONDS = 4


def free_port() -> int:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


async def load(port: int, clients: int, make: Callable[[], Request], seconds: float) -> int:
    end = time.monotonic() + seconds

    async def client() -> int:
        reader, writer = await asyncio.open_connection("127.0.0.1", port, limit=1 << 22)
        done = 0
        while not done or time.monotonic() < end:
            method, path, body = make()
            writer.write(f"{method} /v1/{path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            head = await reader.readuntil(b"\r\n\r\n")
            length = re.search(rb"(?i)content-length: (\d+)", head)
            answer = await (reader.readexactly(int(length[1])) if length else reader.readuntil(b"\r\n0\r\n\r\n"))
            assert b" 200 " in head[:15], answer
            done += 1
        writer.close()
        return done

    return sum(await asyncio.gather(*(client() for _ in range(clients))))


def batch(op: str, collection: str, body: dict, query: str = "") -> Callable[[], Request]:
    bodies = ["\n".join(json.dumps({"op": op, "collection": collection, "id": str(random.randrange(20_000)), "body": body})
                        for _ in range(1_000)) for _ in range(40)]
    return lambda: ("POST", "batch" + query, random.choice(bodies))


def single(method: str, collection: str, body: dict | None, records: int = 20_000) -> Callable[[], Request]:
    text = json.dumps(body) if body else ""
    return lambda: (method, f"records/{collection}/{random.randrange(records)}", text)


def cpu_seconds(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text(encoding="ascii").split()[13:15])) / 100


def main() -> None:
    launcher, folder, pattern = [*sys.argv[1:], ""][:3]
    wide = {f"f{number}": 1 for number in range(100)}
    cases: list[tuple[str, int, int, Callable[[], Request]]] = [
        ("plain: one patch", 16, 1, single("PATCH", "a", {"n": 1})),
        ("one $inc", 16, 1, single("POST", "b", {"$inc": {"n": 1}})),
        ("plain: batches of patches", 2, 1_000, batch("patch", "a", {"n": 1})),
        ("plain: batches of latest patches", 2, 1_000, batch("patch", "l", {"n": 1}, "?merge=latest")),
        ("batches of $inc", 2, 1_000, batch("update", "b", {"$inc": {"n": 1}})),
        ("batches of $addToSet", 2, 1_000, batch("update", "s", {"$addToSet": {"s": "x"}})),
        ("plain: read", 16, 1, single("GET", "a", None, 1)),
        ("read a counter", 16, 1, single("GET", "b", None, 1)),
        ("plain: 100 fields", 16, 1, single("PATCH", "c", wide, 500)),
        ("$inc of 100 fields", 16, 1, single("POST", "d", {"$inc": wide}, 500)),
        ("hot: $inc, 1 client", 1, 1, single("POST", "hot", {"$inc": {"n": 1}}, 1)),
        ("hot: $inc, 64 clients", 64, 1, single("POST", "hot", {"$inc": {"n": 1}}, 1)),
        ("hot: read", 4, 1, single("GET", "hot", None, 1)),
        ("add to a set of 10,000", 1, 1, single("POST", "big", {"$addToSet": {"s": 1}}, 1)),
        ("read a set of 10,000", 1, 1, single("GET", "big", None, 1)),
    ]
    writers = "\n".join(json.dumps({"op": "update", "collection": "hot", "id": "0", "body": {
        "$inc": {"n": {"$by": f"{random.getrandbits(60):015x}", "$seq": 1_000, "$total": 4_000}}}}) for _ in range(2_400))
    seeds = [single("PATCH", "a", {"n": 1}, 1)]
    if pattern != "plain":
        seeds += [lambda: ("POST", "batch", writers), single("POST", "b", {"$inc": {"n": 1}}, 1),
                  single("POST", "big", {"$addToSet": {"s": {"$each": list(range(10_000))}}}, 1)]
    port = free_port()
    command = [launcher, "serve", "--name=depot-1", "--role=depot", "--new-fleet", f"--data={folder}",
               f"--http=127.0.0.1:{port}", f"--listen=127.0.0.1:{free_port()}"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
        try:
            time.sleep(10)
            for seed in seeds:
                asyncio.run(load(port, 1, seed, 0))
            for name, clients, writes, make in cases:
                if re.search(pattern, name):
                    asyncio.run(load(port, clients, make, SECONDS))
                    before = cpu_seconds(server.pid)
                    done = writes * asyncio.run(load(port, clients, make, SECONDS))
                    print(f"| {name} | {done / SECONDS:,.0f} | {(cpu_seconds(server.pid) - before) / done * 1e6:,.1f} |", flush=True)
        finally:
            server.kill()
    shutil.rmtree(folder)


main()
