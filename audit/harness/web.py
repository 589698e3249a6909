"""HTTP as an outside client speaks it. Numbers are read as text, so that no precision is lost in the checker."""
import http.client
import json
import time
from dataclasses import dataclass
from urllib.parse import quote

from harness.link import spawn

NO_ANSWER = (OSError, http.client.HTTPException)


def exact(text):
    return json.loads(text, parse_float=lambda n: ("number", n), parse_int=lambda n: ("number", n))


def path_of(collection, record_id):
    return f"/v1/records/{collection}/{quote(record_id, safe='')}"


def line(op, collection, record_id, body=None, **more):
    return {"op": op, "collection": collection, "id": record_id, **({} if body is None else {"body": body}), **more}


def ndjson(lines):
    return "".join((each if isinstance(each, str) else json.dumps(each)) + "\n" for each in lines)


@dataclass
class Answer:
    status: int  # 0 if there was none
    headers: http.client.HTTPMessage | dict
    raw: bytes
    began: float
    ended: float

    @property
    def json(self):
        return json.loads(self.raw)

    @property
    def state(self):
        return self.headers.get("Tideline-State")

    def __str__(self):
        return f"{self.status} {self.raw[:240]!r} after {self.ended - self.began:.1f} s"


def call(address, method, path, body=None, headers=None, timeout=60):
    if isinstance(body, dict):
        body = json.dumps(body)
    if isinstance(body, str):
        body = body.encode()
    began = time.time()
    connection = http.client.HTTPConnection(*address, timeout=timeout)
    try:
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return Answer(response.status, response.headers, response.read(), began, time.time())
    except NO_ANSWER as failure:
        return Answer(0, {}, repr(failure).encode(), began, time.time())
    finally:
        connection.close()


class Feed:
    """Follows a change feed, and resumes it from the last id whenever it breaks."""

    def __init__(self, address, query="from=oldest", last_id=None):
        self.address, self.query, self.last_id = address, query, last_id
        self.events = []  # (id, name, data)
        self.following = True
        spawn(self._follow)

    def tags(self):
        return [data["tag"] for _, name, data in self.events if name == "change"]

    def resets(self):
        return [data["reason"] for _, name, data in self.events if name == "reset"]

    def _follow(self):
        while self.following:
            connection = http.client.HTTPConnection(*self.address, timeout=60)
            try:
                headers = {"Last-Event-ID": self.last_id} if self.last_id else {}
                connection.request("GET", "/v1/changes?" + self.query, headers=headers)
                self._read(connection.getresponse())
            except NO_ANSWER:
                pass
            connection.close()
            time.sleep(0.2)

    def _read(self, response):
        event = {}
        while self.following and (text := response.readline()).endswith(b"\n"):
            if text != b"\n":
                name, _, value = text[:-1].decode().partition(": ")
                event[name] = value
            elif "data" in event:
                self.last_id = event["id"]
                self.events.append((event["id"], event["event"], exact(event["data"])))
                event = {}
