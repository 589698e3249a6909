"""Expectations about a replica's state over time."""
from harness.data import watch
from harness.fleet import until

SLACK_SECONDS = 1


def never_current_without(trial, replica, record_id, what, after=0, claim="current"):
    answers = watch(replica, record_id, 60)
    trial.equal("convergence", answers[-1].status, 200, f"{what}: the last read on {replica.label}")
    lies = [a.began for a in answers if a.status != 200 and a.state == "current" and a.began > after]
    trial.check(claim, not lies, f"{what}: {replica.label} said current without the backlog {len(lies)} times, "
                                 f"over {lies and lies[-1] - lies[0]!r:.4} s")
    return answers


def current_only_with(trial, replica, record_id, what):
    """A waiting reader notices even a blink of `current`, which one that polls could miss."""
    answer = replica.get(f"/v1/records/marks/{record_id}?wait_for=current&timeout=50s")
    trial.check("current", answer.status == 200, f"{what}: wait_for=current on {replica.label} ended in {answer}")


def becomes(trial, claim, replica, state, seconds, what):
    reached = until(lambda: replica.state() == state, seconds)
    trial.check(claim, reached, f"{what}: {replica.label} is {replica.state()}, not {state}")


def stays(trial, claim, replicas, states, seconds, what):
    strays = until(lambda: [(r.label, state) for r in replicas if (state := r.state()) not in states], seconds)
    trial.check(claim, not strays, f"{what}: {strays}, where {states} was due")
