"""Calls a replica through the client that openapi-generator makes for Python. Arguments: URL, TOKEN, BACKUP_FILE."""

import json
import sys
from pathlib import Path
from uuid import uuid4

from openapi_client import ApiClient, ApiException, BatchLine, Configuration, DefaultApi, IndexDefinition, Query

url, token, backup_file = sys.argv[1:]
api = DefaultApi(ApiClient(Configuration(host=url, access_token=token)))


def new_key() -> str:
    """urllib3 sends a PUT or a DELETE again when an answer is lost. The replica knows the copy by this key."""
    return str(uuid4())


def status_of(call):
    try:
        call()
    except ApiException as refusal:
        return refusal.status


api.put_record("py", "D/1 ü", new_key(), {"severity": 1, "kind": "crack"})
api.patch_record("py", "D/1 ü", new_key(), {"kind": None})
answer = api.get_record_with_http_info("py", "D/1 ü")
assert answer.data.body == {"severity": 1}
api.delete_record("py", "D/1 ü", new_key(), if_match=answer.headers["ETag"])
assert status_of(lambda: api.get_record("py", "D/1 ü")) == 404

lines = [BatchLine(op="put", collection="py", id=f"D{n}", body={"severity": n, "kind": "ü"}) for n in range(5)]
lines.append(BatchLine(op="patch", collection="py", id="D0", body={"kind": None}))
assert len(api.write_batch(new_key(), lines).tags) == 6
assert [record.body for record in api.scan_records("py", limit=1).records] == [{"severity": 0}]

api.put_index("py", "by-severity", IndexDefinition(fields=["severity"]))
query = Query(collection="py", selector={"severity": {"$gte": 2}}, sort=[{"severity": "desc"}], limit=2)
page = api.query(query).actual_instance
assert [record.id for record in page.records] == ["D4", "D3"]
query.bookmark = page.bookmark
assert [record.id for record in api.query(query).actual_instance.records] == ["D2"]
assert api.query(Query(collection="py", selector={"kind": None}, count=True)).actual_instance.count == 1
assert "by-severity" in [index.name for index in api.list_indexes().indexes]
api.delete_index("py", "by-severity")

exported = [json.loads(line) for line in api.export_records().splitlines()]
assert [record["id"] for record in exported if record["collection"] == "py"] == [f"D{n}" for n in range(5)]
Path(backup_file).write_bytes(api.get_backup())

assert [link.role for link in api.get_status().links] == ["train"]
assert api.get_fleet()
(disputed,) = api.list_conflicts().records
assert {disputed.body["severity"], disputed.conflicts["severity"][0].value} == {3, 5}
assert "py" in api.list_collections().collections
assert api.get_health().healthy and api.get_digest().records and api.get_clocks().newest
assert api.issue_ticket().ticket and "tideline_" in api.get_metrics()

# A line that names no rule must take the batch's, and not a default of the client's own.
api.write_batch(new_key(), [BatchLine(op="put", collection="py-sensors", id="S1", body={"celsius": 4})], merge="latest")

# A stream never ends, so ask for the response itself, and read its lines as they come.
feed = api.follow_changes_without_preload_content(collection="py-sensors", var_from="oldest")
assert next(json.loads(line[5:]) for line in feed if b"celsius" in line)["merge"] == "latest"
live = api.live_query_without_preload_content(json.dumps({"collection": "py", "count": True}))
assert next(json.loads(line[5:]) for line in live if line.startswith(b"data:"))["count"] == 5
