"""Plain data for scenarios that count writes or fill links."""
import time

from harness.web import line

SHORT = "--log-retention", "10s"


def fill(replica, collection, count, random, size=16):
    """Saves `count` new records that no codec can shrink below `size` bytes each, and returns the last tag."""
    step = min(5000, 4_000_000 // size)
    for first in range(0, count, step):
        tags = replica.save(line("put", collection, f"{n:07}", {"x": random.randbytes(size).hex()})
                            for n in range(first, min(count, first + step)))
    return tags[-1]


def mark(replica, record_id):
    return replica.save([line("put", "marks", record_id, {})])[0]


def watch(replica, record_id, seconds):
    """Reads a mark until it shows or the time is up, and returns every answer."""
    answers = [replica.get(f"/v1/records/marks/{record_id}")]
    while answers[-1].status != 200 and answers[-1].ended < answers[0].began + seconds:
        time.sleep(0.02)
        answers.append(replica.get(f"/v1/records/marks/{record_id}"))
    return answers


def has_left_the_log(replica, tag):
    clock, tick = tag.rsplit(":", 1)
    heads = (head.rsplit(":", 1) for head in replica.get("/v1/clocks").json["oldest"])
    return any(its_clock == clock and int(its_tick) >= int(tick) for its_clock, its_tick in heads)
