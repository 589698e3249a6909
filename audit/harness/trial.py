"""What a scenario is handed: a fleet, seeded randomness, and a place for its verdicts."""
import collections
import random

from claims import CLAIMS
from harness.fleet import Fleet, converged

SCENARIOS = {}


class Skipped(Exception):
    """The scenario lacks something that it needs, and has checked nothing."""


def scenario(seconds):
    """Registers a scenario. `seconds` is its rough length, so that the longest start first."""
    def register(play):
        SCENARIOS[play.__name__] = (seconds, play)
        return play
    return register


class Trial:
    def __init__(self, name, seed, folder):
        self.random = random.Random(f"{seed}/{name}")
        self.fleet = Fleet(folder)
        self.checks, self.failures = collections.Counter(), []

    def check(self, claim, holds, what):
        assert claim in CLAIMS, claim
        self.checks[claim] += 1
        if not holds:
            self.failures.append((claim, what[:700]))
        return holds

    def equal(self, claim, found, expected, what):
        return self.check(claim, found == expected, f"{what}: expected {expected!r:.250}, found {found!r:.250}")

    def converges(self, after, *replicas):
        replicas = replicas or self.fleet.running()
        alike = converged(replicas)
        seen = [(r.label, r.state(), r.fingerprint()[:8]) for r in ([] if alike else replicas)]
        if self.check("convergence", alike, f"not current and identical 60 s after {after}: {seen}"):
            self.equal("digest", len({r.get("/v1/digest").raw for r in replicas}), 1, f"digests after {after}")
        return alike
