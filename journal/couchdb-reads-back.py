"""Saves notes in one CouchDB, with and without Snappy, and counts those that read back changed. Give it CouchDB's folder."""

import base64
import json
import os
import random
import socket
import string
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
import uuid
from pathlib import Path
from typing import Any

HOME = sys.argv[1]
PASSWORD = uuid.uuid4().hex


def call(port: int, method: str, path: str, body: object) -> Any:
    login = base64.b64encode(f"admin:{PASSWORD}".encode()).decode()
    headers = {"Content-Type": "application/json", "Authorization": f"Basic {login}"}
    request = urllib.request.Request(f"http://127.0.0.1:{port}/notes{path}", json.dumps(body).encode(), headers, method=method)
    with urllib.request.urlopen(request, timeout=20) as answer:
        return json.load(answer)


def count_changed(notes: dict[str, str], compression: str, folder: Path) -> int:
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    (folder / "vm.args").write_text("+S 4 +Bd -noinput\n")
    (folder / "local.ini").write_text(
        f"[couchdb]\ndatabase_dir = {folder}\nview_index_dir = {folder}\nsingle_node = true\nfile_compression = {compression}\n"
        f"[cluster]\nn = 1\n[chttpd]\nbind_address = 127.0.0.1\nport = {port}\n[log]\nlevel = none\n[admins]\nadmin = {PASSWORD}\n"
    )
    settings = {"COUCHDB_INI_FILES": f"{HOME}/etc/default.ini {folder}/local.ini", "COUCHDB_ARGS_FILE": f"{folder}/vm.args"}
    with subprocess.Popen([f"{HOME}/bin/couchdb"], env=os.environ | settings, stdout=subprocess.DEVNULL) as server:
        try:
            for _ in range(100):
                try:
                    call(port, "PUT", "", {})
                    break
                except urllib.error.URLError:
                    time.sleep(0.1)
            call(port, "POST", "/_bulk_docs", {"docs": [{"_id": key, "note": note} for key, note in notes.items()]})
            rows = call(port, "POST", "/_all_docs", {"include_docs": True})["rows"]
            return len(notes) - sum(row["doc"]["note"] == notes[row["id"]] for row in rows)
        finally:
            server.kill()


words = ["".join(random.choices(string.ascii_lowercase, k=random.randint(3, 12))) for _ in range(3000)]
saved = {str(number): " ".join(random.choices(words, k=5) + [word] * 3 + random.choices(words, k=15)) for number, word in enumerate(words)}
for setting in ("snappy", "none"):
    with tempfile.TemporaryDirectory() as scratch:
        print(setting, count_changed(saved, setting, Path(scratch)), "of", len(saved), "changed")
