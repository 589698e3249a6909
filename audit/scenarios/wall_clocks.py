"""Replicas whose wall clocks are years apart. Needs libfaketime; without it, the scenario is skipped."""
import glob

from harness.fleet import until
from harness.trial import Skipped, scenario


@scenario(seconds=45)
def wall_clocks_years_apart(trial):
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        raise Skipped("it needs libfaketime (Debian's package `libfaketime`)")

    def shifted(replica, by):
        replica.environment = {"LD_PRELOAD": libraries[0], "FAKETIME": by, "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                               "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
        return replica

    def write(replica, method, body=None):
        return replica.call(method, "/v1/records/c/1?merge=latest", body).json["tag"]

    fleet = trial.fleet
    depot = fleet.depot("depot", "--log-retention", "10s")
    ahead, behind = shifted(fleet.train("ahead"), "+5y").dials(depot), shifted(fleet.train("behind"), "-5y").dials(depot)
    fleet.start()
    skews = {link["peer"]: round(link["clock_skew_millis"] / 31_536_000_000) for link in depot.status()["links"]}
    trial.equal("stamps", skews, {"ahead": 5, "behind": -5}, "skews reported, in years")
    for turn, route in enumerate(["by delta", "and restarted", "by snapshot", "by snapshot, and restarted"]):
        if "snapshot" in route:
            behind.links[depot].cut()
        ahead.kill()
        shifted(ahead, f"+{6 + turn}y").start()
        removal = write(ahead, "DELETE")
        if "snapshot" in route:
            trial.check("retention", until(lambda: removal in depot.get("/v1/clocks").json["oldest"], 30),
                        "a write from the future does not age")
            fleet.heal()
        behind.shows(removal)
        if "restarted" in route:
            behind.kill()
            behind.start()
        ahead.shows(write(behind, "PATCH", {"n": turn}))
        for replica in fleet.replicas:
            trial.equal("stamps", replica.get("/v1/records/c/1").json.get("body"), {"n": turn},
                        f"{replica.label}: a write after a removal from the future, received {route}")
    trial.converges("wall clocks years apart")
