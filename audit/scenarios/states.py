"""The four states, in set pieces where the truth is known at every moment."""
import time

from harness.data import fill, mark
from harness.expect import SLACK_SECONDS, becomes, never_current_without, stays
from harness.trial import scenario


@scenario(seconds=85)
def silent_and_slow_links(trial):
    depot = trial.fleet.depot("depot")
    train = trial.fleet.train("train").dials(depot)
    link = train.links[depot]
    trial.fleet.start()
    for n, ways in enumerate([("up", "down"), ("down",)]):
        link.black_hole(*ways)
        fill(depot, f"tunnel{n}", 20000, trial.random)
        mark(depot, f"tunnel{n}")
        becomes(trial, "offline", train, "offline", 10 + SLACK_SECONDS, f"silence {ways}")
        trial.equal("status", [each["up"] for each in train.status()["links"]], [False], "links of an offline train")
        trial.equal("wait-for", train.get("/v1/digest?wait_for=current&timeout=200ms").status, 503, "current, offline")
        link.heal(200_000)
        if n:
            never_current_without(trial, train, f"tunnel{n}", "after a tunnel")
        else:
            trial.equal("wait-for", train.get("/v1/records/marks/tunnel0?wait_for=current&timeout=50s").status, 200, "current")
        becomes(trial, "current", train, "current", 5, "after catching up")

    link.heal(40_000)
    fill(depot, "burst", 35000, trial.random)
    mark(depot, "burst")
    never_current_without(trial, train, "burst", "a burst on a slow link", after=time.time() + 5 + SLACK_SECONDS)

    train.pause()
    fill(depot, "pause", 10000, trial.random)
    mark(depot, "pause")
    time.sleep(11)
    train.resume()
    never_current_without(trial, train, "pause", "after a pause of 11 s", claim="offline")

    link.heal(30_000)
    becomes(trial, "current", train, "current", 20, "after a pause")
    huge = depot.call("PUT", "/v1/records/marks/huge", {"x": trial.random.randbytes(450_000).hex()})
    never_current_without(trial, train, "huge", "one write that takes 15 s to cross", after=huge.ended + 5 + SLACK_SECONDS)
    trial.converges("silent and slow links")


@scenario(seconds=60)
def empty_and_old_disks(trial):
    fleet = trial.fleet
    one, two, three = (fleet.depot(name) for name in ("one", "two", "three"))
    one.dials(two)
    two.dials(one, three)
    three.dials(two)
    train = fleet.train("train").dials(one)
    link = train.links[one]
    for replica in one, two, train:
        replica.start()
    early = mark(train, "early")
    stays(trial, "restoring", [one, two, train], ["restoring"], 4, "a new fleet with a depot unheard from")
    trial.equal("restoring", [train.get(f"/v1/records/marks/{i}", strict=True).status for i in ("early", "none")], [200, 503], "reads")
    for path in "records/marks", "conflicts", "collections", "indexes", "export", "backup":
        trial.equal("restoring", [train.get("/v1/" + path, strict=strict).status for strict in (True, False)], [503, 200], path)
    trial.equal("restoring", train.call("PUT", "/v1/records/marks/none", {}, headers={"If-None-Match": "*"}).status, 503, "a condition")
    fleet.start(three)
    trial.converges("a new fleet formed")
    trial.check("durability", three.shows(early, 1), "a write made while restoring did not spread")

    for victim, links in (train, [link]), (three, [three.links[two], two.links[three]]):
        victim.kill()
        old = victim.copy_disk()
        victim.start()
        fill(victim, victim.label, 20000, trial.random)
        lost = mark(victim, victim.label)
        trial.check("convergence", one.shows(lost), "a backlog did not arrive")
        victim.lose_disk(old)
        for each in links:
            each.cut()
        victim.start()
        trial.check("tags", mark(victim, "fork").rsplit(":", 1)[0] != lost.rsplit(":", 1)[0], "an old disk reuses a clock")
        for each in links:
            each.heal(20_000)
        becomes(trial, "restoring", victim, "restoring", 10, "an old disk met a peer")
        time.sleep(1)
        for each in links:
            each.cut()
        victim.kill()
        victim.start()
        stays(trial, "restoring", [victim], ["restoring"], 1, "an old disk, restarted half way")
        for each in links:
            each.heal(200_000)
        answers = never_current_without(trial, victim, victim.label, "an old disk")
        trial.equal("restoring", {a.status for a in answers[:-1]}, {503}, "answers for its own lost record")
        trial.converges("an old disk")

    one.lose_disk()
    two.lose_disk()
    three.kill()
    one.start()
    two.start()
    stays(trial, "restoring", [one, two], ["restoring"], 4, "two wiped depots, with the third down")
    three.start()
    trial.converges("two depots were wiped")
    trial.equal("durability", one.get("/v1/digest").json["records"], 40004, "records after two depots were wiped")
