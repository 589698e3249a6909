# One launcher and one proxy for each language

## The problem

The checks in `audit/` started replicas in two places, and had two TCP proxies: one on threads for `audit/run`, and one on asyncio, in a process for each link,
for `audit/history` and `audit/known`. The Java tests had two proxies as well. A fault that one proxy could make, such as a link that is silent one way, was written again for the other.

## The options

| option | verdict |
|---|---|
| Port the scenarios of `audit/run` to the `Fleet` of `audit/history`, and delete `audit/harness` | Rejected, and not built. The two `Replica` classes are mostly HTTP clients, and differ on purpose: one reads numbers as text and turns a lost answer into status 0, and the other keeps connections open and raises. Over a hundred scenarios depend on those details. |
| Give every proxy a process | Rejected, and not built. Scenarios run in daemonic pool workers, which may not have children, and they add links while other threads run. |
| Run every proxy on a thread | Rejected, and not built. The history's clients keep the interpreter busy, and would slow the links that they measure. |
| One `Proxy` with simple operations, hosted by a thread (`Link`) or a process (`Relay`), and one `Processes` beneath both fleets | **Chosen.** No history check changes its faults. |

The first guess was that the two proxies made the same faults. They do not, so each difference stays in the subclass that wants it:

| | `Link`, for `audit/run` | `Relay`, for the rest |
|---|---|---|
| a dial into a cut link | is accepted and reset | is refused |
| a dial into a black hole | reaches the peer, with no bytes | waits for the link to heal |
| a connection that one end gave up during a black hole | delivers its bytes late | is reset |

`audit/known/bottleneck.py` keeps a pump of its own, because it alone models a queue and a delay.

In Java, `LinkProxy` moved from `lab` to `testkit`, and learnt to refuse and to break after so many bytes. `Tunnel` is now only the server tests' names for those.

## What it gained

It saved no Python lines: there are about 70 more, with types and comments. Each piece of logic is written once, and `audit/run` gained two things.
Its replicas are killed if the checker itself is killed, and its slow links hold their rate. These are single transfers of two seconds on a busy machine:

| rate asked for, bytes a second | old `Link` | new `Link` |
|---|---|---|
| 20,000 | 19,967 | 20,183 |
| 1,000,000 | 941,437 | 1,001,130 |
| 4,000,000 | 3,280,385 | 3,999,761 |

## How it was checked

These ran against the build of dbcb56d8, but for two scenarios, which ran on a later one.

- 32 scenarios of `audit/run` passed, chosen for their use of links. The others were not run. `wall_clocks_years_apart` reports `ok` without checking anything where libfaketime is missing, so it is not counted.
- Seven scripts of `audit/known` gave the same verdict and reason before and after. They include those that replace the pump, share a bottleneck, or add TLS.
- `check-history` passed with its ordinary faults and with `storm`, and so did `check-exactly`, `check-the-oracle`, and `check-the-rest` in the modes `tls`, `noise` and `mixed`. With `--spoil`, `check-the-rest` failed, as it must.
- After SIGKILL to a checker of either kind, no replica was left.
